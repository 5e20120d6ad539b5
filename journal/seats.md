# Shares across a change of validators

## The problem

Share i belonged to the validator at place i of genesis. Once a validator leaves, the others' places shift, so each
would have ignored its own files, and the leaver's share would have had no owner.

## Options

| Option | Cost of replacing one of 100, for each year of history at 30,000/s | Outcome |
|---|---|---|
| Code everything again at each change | Most validators download 113 TB | Simple, and takes weeks |
| Seats 0 to n - 1, with the last validator moving into a gap | The joiner downloads 6.6 TB. A removal costs a second rebuild | The mover's old share has no owner meanwhile, so one removal is two lost disks |
| Old segments keep their code for ever | 6.6 TB | After growth from 4 to 13, all four holders may be liars |
| **Seats for each code, and coding again only once the code no longer fits** | 6.6 TB, and nothing for an addition or a removal | Chosen |

These figures are computed, not measured.

## Decisions within it

- **Segments do not end with a committee.** A code begins at a multiple of 1,024 heights, so the boundaries still follow
  from the headers alone, and two codes of a height always cover the same blocks.
- **A new code reaches back by a span.** The last segments of the old validators are sealed after they have gone. Among
  103, a code of 100 needs 68 answers, and with 34 silent only 66 could come, so pruning would have stopped at them. It
  also means that a validator with no seat in a code never voted for those blocks, so nothing rests on its copies.
- **A validator says whether its code is due.** Otherwise, after growing and shrinking back, half of the validators could
  delete one code on the strength of the other, and half the reverse.
- **A change is judged by height and by who stays.** The first idea was to require a `spare` of at least the number of
  leavers. That forbids replacing the dead one of four, and allows growth from 4 to 13.
- **Only the due code counts towards a change,** since older shares may be deleted during its notice.
- **File names have no seat in them,** and the code of genesis has no suffix. So existing folders open as they are, and a
  joiner can be given its leaver's folder.

## Wrong guesses

- The sizes that a code fits are not one range, since w rises in steps. A code of 16 fits 9 validators and 11, but not 10.
- The model first lost a segment in a code of 3 among 4 validators. It began with one liar, one slow validator and one
  holder, and lost that one's disk before any rule had acted. So once f has risen, a validator that is slow to make its
  old shares counts as a lost disk. `spare` shows that, and the model now begins with as many honest holders as
  would let blocks go. With w + 1, a code of 8 among 10 was still lost.
