//! The `postcard` encoding of types whose fields and variant indexes are listed instead of derived.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::{Array, SmallVec};

/// A type with an encoding at version 1.
pub trait Frozen: Sized {
    /// Appends the encoding, or returns `None` if the value holds a variant that version 1 lacks.
    fn write_to(&self, output: &mut Vec<u8>) -> Option<()>;

    /// Removes one value from the start of `input`.
    fn read_from(input: &mut &[u8]) -> Option<Self>;
}

/// Uses the derived encoding of types that never change.
macro_rules! freeze_derived {
    ($($name:ty),* $(,)?) => {$(
        impl Frozen for $name {
            fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
                postcard::to_io(self, output).ok().map(drop)
            }

            fn read_from(input: &mut &[u8]) -> Option<Self> {
                let value;
                (value, *input) = postcard::take_from_bytes(input).ok()?;
                Some(value)
            }
        }
    )*};
}

/// `Name { field, ...; later_field: value, ... }`: a later field is not written, and has `value` when read.
macro_rules! freeze_structs {
    ($($name:ident { $($field:ident),* $(; $($later:ident: $value:expr),*)? })*) => {$(
        impl Frozen for $name {
            fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
                $(self.$field.write_to(output)?;)*
                Some(())
            }

            fn read_from(input: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: Frozen::read_from(input)?,)* $($($later: $value),*)? })
            }
        }
    )*};
}

/// `Name { index => Variant, ... }`, where a variant may have `(item, ...)` or the fields of a struct.
macro_rules! freeze_enums {
    ($($name:ident {
        $($index:literal => $variant:ident
            $(($($item:ident),*))?
            $({ $($field:ident),* $(; $($later:ident: $value:expr),*)? })?
        ),* $(,)?
    })*) => {$(
        impl Frozen for $name {
            fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
                match self {
                    $(Self::$variant $(($($item),*))? $({ $($field,)* .. })? => {
                        output.push($index);
                        $($($item.write_to(output)?;)*)?
                        $($($field.write_to(output)?;)*)?
                    })*
                    #[allow(unreachable_patterns)]
                    _ => return None,
                }
                Some(())
            }

            fn read_from(input: &mut &[u8]) -> Option<Self> {
                match u8::read_from(input)? {
                    $($index => {
                        $($(let $item = Frozen::read_from(input)?;)*)?
                        $($(let $field = Frozen::read_from(input)?;)*)?
                        Some(Self::$variant $(($($item),*))? $({ $($field,)* $($($later: $value),*)? })?)
                    })*
                    _ => None,
                }
            }
        }
    )*};
}

pub(super) use {freeze_derived, freeze_enums, freeze_structs};

macro_rules! freeze_sequences {
    ($([$($parameters:tt)*] $name:ty,)*) => {$(
        impl<$($parameters)*> Frozen for $name {
            fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
                self.len().write_to(output)?;
                self.iter().try_for_each(|item| item.write_to(output))
            }

            fn read_from(input: &mut &[u8]) -> Option<Self> {
                (0..usize::read_from(input)?).map(|_| T::read_from(input)).collect()
            }
        }
    )*};
}

freeze_sequences! {
    [T: Frozen] Vec<T>,
    [T: Frozen] Arc<[T]>,
    [T: Frozen, A: Array<Item = T>] SmallVec<A>,
}

macro_rules! freeze_pointers {
    ($($pointer:ident),*) => {$(
        impl<T: Frozen> Frozen for $pointer<T> {
            fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
                T::write_to(self, output)
            }

            fn read_from(input: &mut &[u8]) -> Option<Self> {
                T::read_from(input).map(Self::new)
            }
        }
    )*};
}

freeze_pointers!(Box, Arc);

macro_rules! freeze_tuple {
    ($($index:tt: $item:ident),*) => {
        impl<$($item: Frozen),*> Frozen for ($($item),*) {
            fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
                $(self.$index.write_to(output)?;)*
                Some(())
            }

            fn read_from(input: &mut &[u8]) -> Option<Self> {
                Some(($($item::read_from(input)?),*))
            }
        }
    };
}

freeze_tuple!(0: A, 1: B);
freeze_tuple!(0: A, 1: B, 2: C);

impl<K: Frozen + Ord, V: Frozen> Frozen for BTreeMap<K, V> {
    fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
        self.len().write_to(output)?;
        self.iter().try_for_each(|(key, value)| key.write_to(output).and_then(|()| value.write_to(output)))
    }

    fn read_from(input: &mut &[u8]) -> Option<Self> {
        Vec::<(K, V)>::read_from(input).map(Self::from_iter)
    }
}

impl<T: Frozen> Frozen for Option<T> {
    fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
        self.is_some().write_to(output)?;
        self.iter().try_for_each(|value| value.write_to(output))
    }

    fn read_from(input: &mut &[u8]) -> Option<Self> {
        if bool::read_from(input)? { T::read_from(input).map(Some) } else { Some(None) }
    }
}

impl<T: Frozen, E: Frozen> Frozen for Result<T, E> {
    fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
        self.is_err().write_to(output)?;
        match self {
            Ok(value) => value.write_to(output),
            Err(error) => error.write_to(output),
        }
    }

    fn read_from(input: &mut &[u8]) -> Option<Self> {
        if bool::read_from(input)? { E::read_from(input).map(Err) } else { T::read_from(input).map(Ok) }
    }
}
