//! One value for each decision group's leader, and one for each coordinator that is called by name.

use std::ops::{Index, IndexMut};

use ledgerline_model::{ByGroup, ByNode};

use crate::routes::Route;

#[derive(Default)]
pub struct ByRoute<T> {
    pub leaders: ByGroup<T>,
    pub nodes: ByNode<T>,
}

impl<T> Index<Route> for ByRoute<T> {
    type Output = T;

    fn index(&self, route: Route) -> &T {
        match route {
            Route::Leader(group) => &self.leaders[group],
            Route::Spare(node) | Route::Via(node) => &self.nodes[node],
        }
    }
}

impl<T: Default> IndexMut<Route> for ByRoute<T> {
    fn index_mut(&mut self, route: Route) -> &mut T {
        match route {
            Route::Leader(group) => &mut self.leaders[group],
            Route::Spare(node) | Route::Via(node) => &mut self.nodes[node],
        }
    }
}
