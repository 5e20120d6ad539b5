# A default ACL opened the ledger to other users

Found by the independent test of what the programs assume of their machine. It broke S21.

**How it showed.** Under a folder with a default ACL, another user read a private validator's shares, restored blocks, and an export's `proof.json`. The example gate's database had mode 644 under any usual umask.

**Cause.** The programs set their umask, and asked for modes 0666 and 0777. Under a default ACL, Linux ignores the umask.

**Fix.** A node, `restore`, `backup` and the exports give 0600 and 0700 in the call that creates. The runtime and the statements' database choose their own files' modes, so the node makes their folders first. The example creates its database with 0600.

**Cost.** One `stat` whenever a node opens a file.

**Tests.** `a_default_acl_opens_nothing_that_a_node_a_restore_or_an_export_writes`, and the gate's in `sdk/python/tests/test_examples.py`.
