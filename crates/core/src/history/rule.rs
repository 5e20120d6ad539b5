//! How many holders it takes for history to be safe.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Thresholds {
    validators: usize,
}

impl Thresholds {
    pub fn among(validators: usize) -> Self {
        Self { validators }
    }

    pub fn faults(self) -> usize {
        self.validators.saturating_sub(1) / 3
    }

    /// How many shares decode a segment.
    pub fn needed(self) -> usize {
        self.faults() + 1
    }

    /// How many more disks may be lost, if f of the holders lie.
    pub fn spare(self, holders: usize) -> i32 {
        holders as i32 - (self.faults() + self.needed()) as i32
    }
}
