//! Compares several nodes' pages for one query. Honest ones end in different places, since some are further on.

use tollway_protocol::{
    Height, Position,
    api::{Statement, StatementQuery},
};

use super::differ;
use crate::{Error, Node};

/// The block that the page starts with, in the order of reading.
pub(super) fn start(query: StatementQuery, page: &Statement) -> Height {
    if query.newest_first { page.last_height } else { page.first_height }
}

/// The first position that the page does not speak for.
fn end(query: StatementQuery, page: &Statement) -> Position {
    page.next.unwrap_or(if query.newest_first {
        Position { height: page.first_height.minus(1), index: u32::MAX }
    } else {
        Position { height: Height(page.last_height.0.saturating_add(1)), index: 0 }
    })
}

/// Rises in the order of reading.
fn rank(query: StatementQuery, Position { height, index }: Position) -> i128 {
    let rank = i128::from(height.0) << u32::BITS | i128::from(index);
    if query.newest_first { -rank } else { rank }
}

/// The shortest of the pages, if the others begin with it. It claims no block that any of them does not.
pub(super) fn common(
    query: StatementQuery,
    mut offers: Vec<(Node, Statement)>,
) -> Result<Statement, Error> {
    offers.sort_by_key(|(_, page)| rank(query, end(query, page)));
    let (node, mut page) = offers.remove(0);
    let end = end(query, &page);
    let cursor = query.height.zip(query.index).map(|(height, index)| Position { height, index });
    for (other, longer) in offers {
        let shared = longer.lines.partition_point(|it| rank(query, it.position) < rank(query, end));
        if longer.next.is_some() || shared < longer.lines.len() {
            page.next = Some(end);
        }
        // A page that ends at its own cursor would keep its reader there for ever.
        let is_stuck =
            page.next.zip(cursor).is_some_and(|(next, it)| rank(query, next) <= rank(query, it));
        if start(query, &page) != start(query, &longer)
            || page.lines != longer.lines[..shared]
            || is_stuck
        {
            return Err(differ(&node, &other));
        }
        page.first_height = page.first_height.max(longer.first_height);
        page.last_height = page.last_height.min(longer.last_height);
    }
    Ok(page)
}
