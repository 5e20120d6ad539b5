use proptest::{prelude::*, sample::Index};
use tollway_protocol::{
    Hash,
    merkle::{Tree, root_from},
};

fn leaves(width: usize) -> Vec<Hash> {
    (0..width as u32).map(|index| Hash::tagged("leaf", &index)).collect()
}

/// The same tree, described from the top: the left side is the largest that is full.
fn root(leaves: &[Hash]) -> Hash {
    if let [leaf] = leaves {
        return *leaf;
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    Hash::of(&[&root(left).0, &root(right).0])
}

/// A tree's width, and some of its leaves with their indexes.
fn claims() -> impl Strategy<Value = (usize, Vec<(usize, Hash)>)> {
    (1..150_usize).prop_flat_map(|width| {
        let all: Vec<_> = leaves(width).into_iter().enumerate().collect();
        (Just(width), prop::sample::subsequence(all, 1..=width))
    })
}

fn prove(width: usize, known: &[(usize, Hash)]) -> (Hash, Vec<Hash>) {
    let tree = Tree::new(leaves(width));
    (tree.root(), tree.prove(known.iter().map(|&(index, _)| index)))
}

proptest! {
    #[test]
    fn any_leaves_lead_to_the_root((width, known) in claims()) {
        let (tree_root, siblings) = prove(width, &known);
        prop_assert_eq!(tree_root, root(&leaves(width)));
        prop_assert_eq!(root_from(width, known, &siblings), Some(tree_root));
    }

    #[test]
    fn a_wrong_leaf_index_or_sibling_leads_elsewhere(
        (width, known) in claims(),
        at: Index,
        step in 1..200_usize,
    ) {
        let (root, siblings) = prove(width, &known);
        let (mut changed, mut moved) = (known.clone(), known.clone());
        at.get_mut(&mut changed).1 = Hash::ZERO;
        at.get_mut(&mut moved).0 += step;
        prop_assert_ne!(root_from(width, changed, &siblings), Some(root));
        prop_assert_ne!(root_from(width, moved, &siblings), Some(root));
        prop_assert_eq!(root_from(width, known.clone(), &[&siblings[..], &[root]].concat()), None);
        if !siblings.is_empty() {
            let mut wrong = siblings.clone();
            *at.get_mut(&mut wrong) = Hash::ZERO;
            prop_assert_ne!(root_from(width, known.clone(), &wrong), Some(root));
            prop_assert_eq!(root_from(width, known, &siblings[1..]), None);
        }
    }
}

#[test]
fn a_claim_of_no_leaf_or_of_one_index_twice_is_no_proof() {
    let [left, right] = leaves(2).try_into().unwrap();
    assert_eq!(root_from(2, vec![], &[]), None);
    assert_eq!(root_from(2, vec![(0, left), (0, right)], &[]), None);
    assert_eq!(root_from(2, vec![(1, left), (0, right)], &[]), None);
    assert_eq!(root_from(0, vec![(0, left)], &[]), None);
    assert_eq!(Tree::new(vec![]).root(), Hash::ZERO);
}
