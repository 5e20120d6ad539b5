# `backup s3:/BUCKET` wrote a local folder

Found by the independent test of backups to S3. It exited with 0, and nothing had left the machine.

**Cause.** Anything without `://` was a folder, and `--endpoint` was then ignored.

**Fix.** A location that looks like an address is refused, and so is a folder with `--endpoint`. The result names the place.

**Test.** `an_address_is_never_taken_for_a_folder`.

**Cost.** A folder with such a name needs `./` before it.
