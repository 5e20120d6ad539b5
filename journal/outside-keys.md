# Keys outside the program

**Problem.** `pay`, `cancel` and private reads took only a raw seed. An operator with an HSM had to list an order's attempts and deliver each by hand, and so lost the naming of replaced keys, rises in fees, `or_cancel` and tokens.

## One path

Everything that the client signs goes through `key::sign_each`, whose `Key` is a secret or a callback. Python's and TypeScript's callbacks and `--sign-with` are three such callbacks. Nothing else in an order's life knows which it has.

| Question | Chosen | Why not the other |
|---|---|---|
| What the signer is given | The framed bytes, for plain Ed25519 | Every HSM and key service can sign those. A namespace beside the message would make each signer copy the framing |
| Calls at once | One for each key, and the next takes what has waited, [up to a few seconds' worth](bugs/bug-slow-signer-pays-no-row.md) | A PKCS #11 session serves one caller, and a command costs a process. 200 concurrent `pay` calls would have been 200 of them |
| A signature that is wrong | Checked by the client, and the order ends as `Unknown` with the cause | Nodes would say `bad_signature`, which the client takes for a replaced key, and `or_cancel` for a decline |
| A signer that fails | The order ends at once as `Unknown` | Retries would hide a locked HSM for a minute, and may lock a PIN. It cannot be `Refused`, since an earlier call may have paid |
| Signatures that differ each time | Nothing had to change | The ledger goes by sender, id and expiry. A replica's other signature comes back as the holder of the id, which is `Paid` |
| Tokens | One for each node and minute. A payment takes the one at hand, or none | They were signed anew for every request, which relied on equal signatures. A payment that waited for one would put the signer on its path twice |
| A look at the payer's own account | With the client's token first, and the owner's only if that is denied | A public network would cost a second run of the signer for each command |
| The command's life | One run for each batch, with its input closed | One that stayed would hang on any signer that buffers its output |
| The command's public key | From f + 1 nodes, or `--public-key` | The protocol has no line for it, and Ed25519 cannot recover it. A false one only makes the check fail |

## What it costs

The marks of used `--save` names are named after a hash of the terms and the secret key, so that other users of the machine cannot confirm guesses at a payment. With `--sign-with` there is no secret, and the public key takes its place.
A signature would be secret, but may differ each time, and the mark would then be missed and a stalled run pay twice. So there a user who knows the public key and the file's name can confirm a guess.
An outside check then paid twice under one name, once with `--key` and once with `--sign-with`. So a run with a file looks for both marks, and leaves a second one that has the public key and no terms. A name that `--key` has used is thus closed to that key's `--sign-with` on any terms.
A `--resume` code serves only the form that printed it, and is refused by the other. Unfinished payments are found either way.

A command that is given up is killed with its process group, unless there is a terminal, where it may need to ask for a PIN.
A signer that hangs holds up that key's later calls until everyone who waits for it has reached their deadline.

## Tests

`sdk/python/tests/test_outside_keys.py` runs SoftHSM through the library and the commands, three replicas with random nonces, and signers that raise, hang, or give too few, short or foreign signatures.
