//! What is wrong with an input.

use serde::{Deserialize, Serialize};

/// Bad input. `field` is a path into the request, such as `ops[2].amount`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{field}: {problem}")]
pub struct Invalid {
    pub field: String,
    pub problem: String,
    /// Nothing is wrong with the field but its size.
    pub too_large: bool,
}

impl Invalid {
    pub fn new(field: impl Into<String>, problem: impl Into<String>) -> Self {
        Self { field: field.into(), problem: problem.into(), too_large: false }
    }

    /// `unit` is what `most` counts, such as `bytes`.
    pub fn too_large(field: impl Into<String>, most: usize, unit: &str) -> Self {
        let problem = format!("is too large: the limit is {most} {unit}");
        Self { field: field.into(), problem, too_large: true }
    }

    /// Places the field inside the element `list[index]`.
    pub fn within(self, list: &str, index: usize) -> Self {
        Self { field: format!("{list}[{index}].{}", self.field), ..self }
    }
}
