# Real money moves only by order

## The problem

Every release found new ways in which a command with no order paid twice, and 0.4.0 had [six more](bugs/bug-command-without-an-order-pays-twice.md).
Each fix added a file by which one run could guess that another was the same payment: claims, turns, drafts, seals and three kinds of marks.
The guess cannot be right. [A killed run and a finished one leave the same ledger](bugs/bug-retyped-pay-on-another-machine.md), so the next equal command is either a second try or a second fare.
No test ever had one signer's order paid twice, since there the caller says which it is.

## The options

| Option | Verdict |
|---|---|
| Mend the six | Four rounds did that. Two of the six have no cure |
| Keep `--save` for new real payments, and forbid moving the file | It spares more scripts. A moved file or a second machine still pays twice, and only a warning guards that |
| Make up an order and pay it | A retyped command makes up another |
| Derive the order from the terms and the time of day | Two equal fares become one, and a try across the boundary pays twice |
| **Refuse, and print flags** | Chosen. The name is then in the command that the user retypes |

## The rules

- With `--key` or `--sign-with`, `pay`, `open`, `hold`, `capture`, `draw` and `collect` need an order. The ledger pays a capture or a tap once anyway, but a retyped one was reported as refused though the money was taken.
- A test network's keys need none, so the first run stays short. Nor does a command that only controls an account, since a freeze must not wait for flags. Each such run is a new act.
- Those runs still save their transfer before they send it. Saving only the certificate would be a few lines less, but a freeze that timed out could then never be resolved.
- Such a run always names a given key, which is valid for a first key too. If it then learns of a higher fee, [it signs the same id and expiry again](bugs/bug-freeze-is-lost-after-a-rise.md).
- A note of 0.3.0 or 0.4.0 is named before any flags are printed or any order is sent, and so is [a moved `--save` file](bugs/bug-old-note-is-passed-over.md). A note is found by its terms, whatever key is given, so that needs no node and no signer. `resolve` then leaves the empty file by which 0.4.0 knew a finished note.
- A decline is printed at once, and the command goes on. Ending there with 8 was rejected: a payment just after a top-up is declined for k blocks, and scripts that pay by order rely on the wait. `--deadline` ends at the decline.
- `--cancel` exits as `cancel` does, with 0 for a final no and 6 if the order was paid. With the codes of `pay`, the line `pay … --cancel && place_another` would pay twice.

## The promises that changed

C1, C8, C14, C15, C35 and C36 described the guesses. The old C8 and C15 could not both be kept. Under the new words no command with a given key signs a new payment unless its caller names that payment.
Test keys lose the guesses and get nothing in their place, but for a `--save` file that exists.

## What it costs

- Every script that pays with a key and no order stops with exit code 2, having sent nothing.
- A script that makes new flags for each try still pays twice. The refusal says so.
- An unaffordable payment was finally refused after 15 s. An order stays open for ten minutes unless it is cancelled, and an empty account needs its payee to pay for that.
- A retyped `freeze` or `mandate` costs another fee. A retyped `replace-key` by the account itself is refused for its old key, though the first run worked. So [it exits with 4](bugs/bug-retyped-new-key-is-called-refused.md).
