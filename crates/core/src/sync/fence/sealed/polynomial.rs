//! Lagrange interpolation of two polynomials at once, over a field of 64 bits. A secret then has 128.

use commonware_math::fields::goldilocks::F;

/// The two polynomials' values at one place.
pub type Value = [u64; 2];

/// The weights that give a polynomial's value at one place from its values at some others.
pub struct Interpolation(Vec<F>);

impl Interpolation {
    /// The `known` places must all differ.
    pub fn new(known: &[u64], wanted: u64) -> Self {
        let weight = |&place: &u64| {
            let (mut numerator, mut denominator) = (F::from(1), F::from(1));
            for &other in known.iter().filter(|&&other| other != place) {
                numerator *= &(F::from(wanted) - F::from(other));
                denominator *= &(F::from(place) - F::from(other));
            }
            numerator * denominator.inv()
        };
        Self(known.iter().map(weight).collect())
    }

    /// `values` are in the order of the known places.
    pub fn apply(&self, values: impl Iterator<Item = Value>) -> Value {
        let mut sums = [F::from(0); 2];
        for (&weight, value) in self.0.iter().zip(values) {
            for (sum, half) in sums.iter_mut().zip(value) {
                *sum += &(weight * F::from(half));
            }
        }
        sums.map(|sum| u64::from_le_bytes(sum.to_le_bytes()))
    }
}
