//! The order of a new segment's rows: by tenant name, then by age.

use std::ops::Range;

use bytemuck::Zeroable;
use raftsearch_blockfile::Corruption;

use crate::hashing::HashedTenant;
use crate::segment::Segment;
use crate::segment::format::Partition;
use crate::source::{Snapshot, Source};

/// In a row map: the row is deleted.
pub(crate) const NO_ROW: u32 = u32::MAX;

/// A piece of a memtable ends at this many tokens, which bounds the memory of sorting them.
const MAX_PIECE_TOKENS: u32 = 1 << 16;

/// Adjacent live rows of one tenant from one memtable, or those of one partition of a segment. There is at least one.
pub(super) struct Piece<'a> {
    /// The index of the input.
    pub input: usize,
    /// `None` for a memtable.
    pub partition: Option<(&'a Segment, &'a Partition)>,
    /// The rows in the new segment.
    pub rows: Range<u32>,
}

/// A tenant of the new segment.
pub(super) struct Tenant<'a> {
    pub key: HashedTenant<'a>,
    pub rows: Range<u32>,
}

/// Where each row of a new segment comes from.
pub(super) struct RowOrder<'a> {
    pub inputs: &'a [Snapshot],
    /// Sorted by name.
    pub tenants: Vec<Tenant<'a>>,
    /// Sorted by row.
    pub pieces: Vec<Piece<'a>>,
    /// For each new row, the index of its input and its row there.
    origins: Vec<(u32, u32)>,
    /// For each input and each of its rows, the new row or [`NO_ROW`].
    pub row_maps: Vec<Vec<u32>>,
}

/// The rows of a future [`Piece`], including deleted ones.
enum InputRows<'a> {
    Partition(&'a Segment, &'a Partition),
    Listed(Vec<u32>),
}

impl<'a> RowOrder<'a> {
    /// Orders the live rows of `inputs`, which are ordered by age.
    pub fn new(inputs: &'a [Snapshot]) -> Result<Self, Corruption> {
        let mut groups = Vec::new();
        for (input, snapshot) in inputs.iter().enumerate() {
            group_by_tenant(snapshot, |name, rows| groups.push((name, input, rows)))?;
        }
        groups.sort_by_key(|&(name, ..)| name);

        let live_flags: Vec<_> = inputs.iter().map(Snapshot::list_live_flags).collect();
        let row_maps = live_flags.iter().map(|flags| vec![NO_ROW; flags.len()]).collect();
        let mut order = Self { inputs, tenants: Vec::new(), pieces: Vec::new(), origins: Vec::new(), row_maps };
        for (name, input, rows) in groups {
            let start = order.get_row_count();
            let append_row = |row: u32| {
                if live_flags[input][row as usize] {
                    order.row_maps[input][row as usize] = order.origins.len() as u32;
                    order.origins.push((input as u32, row));
                }
            };
            let partition = match rows {
                InputRows::Partition(segment, partition) => {
                    partition.get_tenant_rows().for_each(append_row);
                    Some((segment, partition))
                }
                InputRows::Listed(rows) => {
                    rows.into_iter().for_each(append_row);
                    None
                }
            };
            let rows = start..order.get_row_count();
            if rows.is_empty() {
                continue;
            }
            match order.tenants.last_mut() {
                Some(tenant) if tenant.key.name == name => tenant.rows.end = rows.end,
                _ => order.tenants.push(Tenant { key: HashedTenant::new(name), rows: rows.clone() }),
            }
            order.pieces.push(Piece { input, partition, rows });
        }
        Ok(order)
    }

    pub fn get_row_count(&self) -> u32 {
        self.origins.len() as u32
    }

    /// Returns the input of the new `row`, and its row there.
    #[inline]
    pub fn get_origin(&self, row: u32) -> (&'a Snapshot, u32) {
        let (input, row) = self.origins[row as usize];
        (&self.inputs[input as usize], row)
    }

    /// Starts loading the content of the new `row` and the header of a later one, if they are in memtables. Segments
    /// are read sequentially.
    #[inline]
    pub fn prefetch_row(&self, row: u32) {
        let get_memtable_row = |row: u32| {
            let &(input, row) = self.origins.get(row as usize)?;
            Some((self.inputs[input as usize].as_memtable()?, row))
        };
        get_memtable_row(row + 2).inspect(|(memtable, row)| memtable.prefetch_row(*row));
        get_memtable_row(row).inspect(|(memtable, row)| memtable.prefetch_content(*row));
    }

    /// Returns each tenant's partition, with only its tenant hash, rows and index set.
    pub fn list_partitions(&self) -> Vec<(HashedTenant<'a>, Partition)> {
        let create_partition = |(index, Tenant { key, rows }): (u32, &Tenant<'a>)| {
            let (first_row, row_count) = (rows.start, rows.len() as u32);
            (*key, Partition { tenant_hash: key.hash, first_row, row_count, index, ..Partition::zeroed() })
        };
        (0..).zip(&self.tenants).map(create_partition).collect()
    }
}

fn group_by_tenant<'a>(snapshot: &'a Snapshot, mut emit: impl FnMut(&'a str, InputRows<'a>)) -> Result<(), Corruption> {
    match &snapshot.source {
        Source::Segment(segment) => {
            let segment = &segment.rows;
            let mut next_row = 0;
            for index in 0..segment.get_partition_count() {
                let partition = segment.read_partition(index)?;
                if partition.first_row != next_row {
                    return Err(Corruption::new(format!("{}: partition {index} has a gap", segment.file.get_name())));
                }
                next_row += partition.row_count;
                emit(segment.read_tenant_name(partition)?, InputRows::Partition(segment, partition));
            }
        }
        Source::Memtable(memtable) => {
            // Tenants are numbered in the order of their first rows.
            let mut tenant_rows: Vec<Vec<u32>> = Vec::new();
            for row in 0..snapshot.counts.rows {
                let tenant = memtable.rows.get_row(row).tenant as usize;
                tenant_rows.resize_with(tenant_rows.len().max(tenant + 1), Vec::new);
                tenant_rows[tenant].push(row);
            }
            for (tenant, mut rows) in (0..).zip(tenant_rows) {
                while !rows.is_empty() {
                    let mut token_count = 0;
                    let last = rows.iter().position(|&row| {
                        token_count += memtable.rows.get_length(row);
                        token_count >= MAX_PIECE_TOKENS
                    });
                    let later_rows = rows.split_off(last.map_or(rows.len(), |last| last + 1));
                    emit(
                        memtable.rows.get_tenant_name(tenant),
                        InputRows::Listed(std::mem::replace(&mut rows, later_rows)),
                    );
                }
            }
        }
    }
    Ok(())
}
