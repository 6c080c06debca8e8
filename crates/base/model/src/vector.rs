//! Vectors, and their conversion to the type that a collection stores.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use bytemuck::{cast_slice, cast_slice_mut};
pub use half::f16;
use half::slice::{HalfBitsSliceExt, HalfFloatSliceExt};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Error, Result};

// Components are stored and sent as their bytes in memory.
const _: () = assert!(cfg!(target_endian = "little"));

/// The type of a vector's components.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VectorType {
    /// 32-bit floats.
    #[default]
    F32,
    /// 16-bit floats, from -65504 to 65504. Other numbers in that range are rounded.
    F16,
    /// Integers from -128 to 127.
    Int8,
}

impl VectorType {
    /// All types, from the widest.
    pub const ALL: [Self; 3] = [Self::F32, Self::F16, Self::Int8];

    /// Returns the size of one component.
    #[inline]
    pub const fn get_component_bytes(self) -> usize {
        4 >> self as usize
    }

    /// Returns whether this is the only type of format versions 1 to 3.
    pub fn is_f32(&self) -> bool {
        *self == Self::F32
    }

    /// Returns the name in JSON.
    pub fn as_str(self) -> &'static str {
        ["f32", "f16", "int8"][self as usize]
    }

    /// Fails unless `is_valid` holds for all `components`.
    fn check_range(self, components: &[f32], range: &str, is_valid: impl Fn(f32) -> bool) -> Result<()> {
        // A loop without an early exit is vectorized.
        if components.iter().fold(true, |are_valid, &component| are_valid & is_valid(component)) {
            return Ok(());
        }
        let index = components.iter().take_while(|&&component| is_valid(component)).count();
        let cause = if self.is_f32() { String::new() } else { format!(", because `vector_type` is {self}") };
        let message = format!("`vector[{index}]` is {}, but it must be {range}{cause}", components[index]);
        Err(Error::invalid_request(message))
    }
}

impl fmt::Display for VectorType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl FromStr for VectorType {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let create_error =
            || Error::invalid_request(format!("the vector type is \"{name:.32}\", but it must be f32, f16 or int8"));
        Self::ALL.into_iter().find(|vector_type| vector_type.as_str() == name).ok_or_else(create_error)
    }
}

/// An embedding. A request may have any variant; a stored document has that of its collection's [`VectorType`].
/// Vectors with equal values are equal, whatever their types.
#[derive(Clone, Debug)]
pub enum Vector {
    /// Components of [`VectorType::F32`].
    F32(Box<[f32]>),
    /// Components of [`VectorType::F16`].
    F16(Box<[f16]>),
    /// Components of [`VectorType::Int8`].
    Int8(Box<[i8]>),
    /// The little-endian bytes of components of the type of whichever collection receives the request.
    Untyped(Box<[u8]>),
}

impl Vector {
    /// Reads `bytes` as little-endian components of `vector_type`.
    pub fn from_bytes(vector_type: VectorType, bytes: &[u8]) -> Result<Self> {
        let component_bytes = vector_type.get_component_bytes();
        if !bytes.len().is_multiple_of(component_bytes) {
            return Err(Error::invalid_request(format!(
                "`vector` has {} bytes, but each {vector_type} component has {component_bytes}",
                bytes.len()
            )));
        }
        Ok(match vector_type {
            VectorType::F32 => {
                let mut components = vec![0f32; bytes.len() / component_bytes];
                cast_slice_mut(&mut components).copy_from_slice(bytes);
                components.into()
            }
            VectorType::F16 => {
                let mut components = vec![f16::ZERO; bytes.len() / component_bytes];
                cast_slice_mut(components.reinterpret_cast_mut()).copy_from_slice(bytes);
                Self::F16(components.into())
            }
            VectorType::Int8 => Self::Int8(cast_slice(bytes).into()),
        })
    }

    /// Borrows the components. An untyped vector has none before [`Self::resolve_type`].
    #[inline]
    pub fn as_slice(&self) -> VectorSlice<'_> {
        match self {
            Self::F32(components) => VectorSlice::F32(components),
            Self::F16(components) => VectorSlice::F16(components),
            Self::Int8(components) => VectorSlice::Int8(components),
            Self::Untyped(_) => VectorSlice::F32(&[]),
        }
    }

    /// Returns the little-endian bytes of the components.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        if let Self::Untyped(bytes) = self { bytes } else { self.as_slice().as_bytes() }
    }

    /// Returns [`Self::as_slice`] as 32-bit floats, which hold every value of the other types exactly.
    pub fn to_f32(&self) -> Cow<'_, [f32]> {
        match self.as_slice() {
            VectorSlice::F32(components) => components.into(),
            VectorSlice::F16(components) => components.to_f32_vec().into(),
            VectorSlice::Int8(components) => components.iter().map(|&component| f32::from(component)).collect(),
        }
    }

    /// Gives an untyped vector the type `vector_type`, and returns any other unchanged.
    pub fn resolve_type(&self, vector_type: VectorType) -> Result<Cow<'_, Self>> {
        let Self::Untyped(bytes) = self else { return Ok(Cow::Borrowed(self)) };
        Self::from_bytes(vector_type, bytes).map(Cow::Owned)
    }

    /// Returns the vector as `vector_type` stores it, or fails if a component is outside that type's range.
    pub fn convert_type(&self, vector_type: VectorType) -> Result<Cow<'_, Self>> {
        let source = self.resolve_type(vector_type)?;
        if source.as_slice().get_type() == vector_type && source.as_slice().is_finite() {
            return Ok(source);
        }
        let components = source.to_f32();
        Ok(Cow::Owned(match vector_type {
            VectorType::F32 => {
                vector_type.check_range(&components, "finite", f32::is_finite)?;
                Self::F32(components.into())
            }
            VectorType::F16 => {
                let maximum = f16::MAX.to_f32_const();
                vector_type.check_range(&components, "from -65504 to 65504", |value| value.abs() <= maximum)?;
                let mut rounded = vec![f16::ZERO; components.len()];
                rounded.convert_from_f32_slice(&components);
                Self::F16(rounded.into())
            }
            // Rounding would silently turn a normalized embedding into zeros.
            VectorType::Int8 => {
                vector_type.check_range(&components, "an integer from -128 to 127", |it| f32::from(it as i8) == it)?;
                Self::Int8(components.iter().map(|&component| component as i8).collect())
            }
        }))
    }
}

impl PartialEq for Vector {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Untyped(left), Self::Untyped(right)) => left == right,
            (Self::Untyped(_), _) | (_, Self::Untyped(_)) => false,
            _ => self.to_f32() == other.to_f32(),
        }
    }
}

impl From<Vec<f32>> for Vector {
    fn from(components: Vec<f32>) -> Self {
        Self::F32(components.into())
    }
}

impl FromIterator<f32> for Vector {
    fn from_iter<I: IntoIterator<Item = f32>>(components: I) -> Self {
        Self::F32(components.into_iter().collect())
    }
}

impl From<VectorSlice<'_>> for Vector {
    fn from(slice: VectorSlice<'_>) -> Self {
        match slice {
            VectorSlice::F32(components) => Self::F32(components.into()),
            VectorSlice::F16(components) => Self::F16(components.into()),
            VectorSlice::Int8(components) => Self::Int8(components.into()),
        }
    }
}

/// The borrowed components of a [`Vector`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum VectorSlice<'a> {
    /// Components of [`VectorType::F32`].
    F32(&'a [f32]),
    /// Components of [`VectorType::F16`].
    F16(&'a [f16]),
    /// Components of [`VectorType::Int8`].
    Int8(&'a [i8]),
}

impl<'a> VectorSlice<'a> {
    /// Reverses [`Self::as_bytes`].
    ///
    /// # Panics
    /// If the address or the length of `bytes` is no multiple of a component's size.
    #[inline(always)]
    pub fn from_aligned_bytes(vector_type: VectorType, bytes: &'a [u8]) -> Self {
        match vector_type {
            VectorType::F32 => Self::F32(cast_slice(bytes)),
            VectorType::F16 => Self::F16(cast_slice::<_, u16>(bytes).reinterpret_cast()),
            VectorType::Int8 => Self::Int8(cast_slice(bytes)),
        }
    }

    /// Returns the type of the components.
    #[inline]
    pub fn get_type(self) -> VectorType {
        match self {
            Self::F32(_) => VectorType::F32,
            Self::F16(_) => VectorType::F16,
            Self::Int8(_) => VectorType::Int8,
        }
    }

    /// Returns the number of components.
    #[inline]
    pub fn get_dimensions(self) -> usize {
        self.as_bytes().len() / self.get_type().get_component_bytes()
    }

    /// Returns the little-endian bytes of the components.
    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        match self {
            Self::F32(components) => cast_slice(components),
            Self::F16(components) => cast_slice(components.reinterpret_cast()),
            Self::Int8(components) => cast_slice(components),
        }
    }

    /// Returns whether no component is infinite or NaN.
    pub fn is_finite(self) -> bool {
        match self {
            Self::F32(components) => components.iter().fold(true, |are_finite, value| are_finite & value.is_finite()),
            Self::F16(components) => components.iter().fold(true, |are_finite, value| are_finite & value.is_finite()),
            Self::Int8(_) => true,
        }
    }

    /// Returns whether all components are zero.
    pub fn is_zero(self) -> bool {
        match self {
            Self::F32(components) => components.iter().all(|&component| component == 0.0),
            Self::F16(components) => components.iter().all(|&component| component == f16::ZERO),
            Self::Int8(components) => components.iter().all(|&component| component == 0),
        }
    }
}

impl<'a> From<&'a [f32]> for VectorSlice<'a> {
    fn from(components: &'a [f32]) -> Self {
        Self::F32(components)
    }
}
