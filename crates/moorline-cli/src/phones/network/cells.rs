//! The bottlenecks of one worker's phones.

use crate::phones::world::World;
use moorline_core::bottleneck::Bottleneck;
use std::collections::HashMap;

#[derive(Default)]
pub struct Cells {
    /// Out and in.
    bottlenecks: Vec<[Bottleneck; 2]>,
    by_role: HashMap<usize, usize>,
    /// For each population, its newest cell and how many more phones that takes.
    newest: HashMap<usize, (usize, usize)>,
}

impl Cells {
    /// A role keeps the cell that it was given with its first packet. Visitors have none.
    pub fn of(&mut self, world: &World, role: Option<usize>) -> Option<&mut [Bottleneck; 2]> {
        let role = role?;
        let part = Some(&world.roles[role].part).filter(|part| !part.network.rate_mbit.is_empty())?;
        let cell = *self.by_role.entry(role).or_insert_with(|| {
            let (cell, room) = self.newest.entry(part.population_index).or_default();
            if *room == 0 {
                (*cell, *room) = (self.bottlenecks.len(), part.network.phones_per_cell.map_or(1, usize::from));
                self.bottlenecks.push([(); 2].map(|()| part.network.bottleneck(*cell)));
            }
            *room -= 1;
            *cell
        });
        Some(&mut self.bottlenecks[cell])
    }
}
