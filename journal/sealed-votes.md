# Sealed votes

**Problem.** [The vote guard](vote-guard.md) holds each *finalize* until a quorum has entered the next view. That is a fourth message delay in every commit, and with a third down it is one more wait for the slowest voter.
[Recovery](../docs/design/vote-safety.md#sealed-votes) has the rule that was built.

## Options

| Option | Outcome |
|---|---|
| Let the *notarize* vote, or a word sent with it, stand for the word "entered" | Not live. A restarted validator that hears of one such word cannot tell whether it sent *finalize*, so it may not nullify. After a power cut with f down, the view may need that very vote |
| Send at once after a larger quorum of *notarize* votes | The same, if a lying leader has split the rest. It would also never work with a third down |
| Send at once, and have receivers hold the vote | A lying receiver keeps the signature, and can later prove a double vote |
| Encrypt to a threshold key of the committee | It needs a key ceremony at every change of validators, and a pairing for each vote |
| Each voter deals shares of a key, a view ahead | One more round of n² messages |
| Shares that come from a key that each pair derives from their identities | **Not safe.** The voter forgets its sealed vote, is told that nobody has passed the view, and nullifies. The others then get the notarization, and their shares open the old vote |
| **Shares from a key that the holder picks, and replaces when it answers the voter's guard** | Built. The key rides on every sealed vote, so there is no other message and nothing on disk |

The unsafe row was our first design. The model keeps it as the weakening `KeysKept`, and `simulate::tests::sealed_votes` plays it.

At first shares were not verified, so one false share among the first q spoiled the view. They are [checked](#checking-the-shares) now.

**Cost.** A sealed vote has 20 bytes for each of n shares and 16 for each of f extra points, so 2.7 kB among 100. Each validator sends 270 kB a block, which is 2.2 ms of a 1 Gbit/s link. That grows as n², so it is off above 150 validators.

## Measured

One program with a switch, in turn, on 12 cores with no burn, 2,000/s and round trips of 20 ms. Each run had a new seed, 7 or 8 judged seconds and a clean audit. The disk was shared with builds.

| Validators | Held only: mean time to commit, ms; p99 | Sealed |
|---|---|---|
| 7 | 57, 57, 56; 576, 572, 570 | **45, 47, 45; 561, 562, 559** |
| 31, which queue for the cores | 105; 629 | 106; 640 |
| 70 at 1,000/s with no delay, on full cores | 242; 1,133 | 319; 1,245 |

So it saves a whole message delay where the network is the limit, and **nothing, or less, where the cores are**: it is one more round of n² messages. The last two rows are single runs.
Among 100 machines, 10 ms still pass between the quorum's words and the finalization at 90,000/s, where seven validators take 1.5. Those machines were not run without it.
Two things might shorten that, and neither was tried: letting the sealed vote serve as the word, and decompressing the 67 opened signatures on several cores.

Under lies among 100, the slowest machine was swamped with messages, and sealed votes that could not open were a third of those in the last round. So sealing was made to pause while nothing opened. That was not timed, and went when shares were checked.

## Checking the shares

**Problem.** We had left checks out, since liars can add more than a message delay by withholding votes. But they do both, and each delay is then the slowest machine's. Among 100, the median validator waited 126 ms
from the quorum's words to the finalization with 33 lying, and 8 ms with 33 killed, where the sealed votes opened.

| Option | Outcome |
|---|---|
| Correct the errors, as a Reed-Solomon code does | No. With f false shares among n there is no point to spare |
| Each receiver checks the share of its own vote, and leaves that holder out | No. A liar gives each receiver that one true share |
| A whole hash of each share | It doubles the message |
| Four bytes of a hash of the share alone | No. A holder picks its key, so it finds two shares with one check in 2¹⁶ tries, long before |
| **Four bytes, salted with the hash of the vote's secret** | Built. A liar learns the salt only with the vote, and needs 2³² hashes in the tens of milliseconds before that opens. If it has them, the plain votes decide as before |
| Two bytes, keyed for each receiver | Not built. No amount of hashing helps the liar, but each receiver gets another message |

A check says no more about a share than the secret's hash did: either lets a guess be tested. A vote still opens only with q true shares, so the guard's model is as it was.

Each share is checked as it arrives, which is up to n × q hashes a view. Each vote is tried once. Liars that give true shares to some votes and not to others can make each need its own interpolation, about 33,000 multiplications among 100.
Release 0.3.0 cannot read the longer message and ignores it, so sealing gains nothing until a quorum has upgraded.

**Measured,** in the simulation only, among seven with two liars and one validator whose messages take 50 ms longer. A commit that needs it takes 75 ms, and took over 100.

**A surprise.** A liar's own false share had also kept its own vote shut. That vote now opened, so `forged-votes` was caught voting twice. The rig's liars now spoil their own votes on purpose.
