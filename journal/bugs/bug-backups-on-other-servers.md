# Backups failed on several kinds of S3 server, or went to the wrong one

Found by reading the library's source and providers' documents, and reproduced with a mock. No real provider was tried.

| What happened | Fix |
|---|---|
| `AWS_ENDPOINT_URL_S3` and `AWS_DEFAULT_REGION` were ignored, so a backup could go to another server | They rank as for Amazon's tools |
| A bucket under Object Lock refuses a write without a checksum | After a 400, it sends one from then on. Always sending one would break servers that reject the header |
| A server refuses its own tag in quotes | After a 412, it reads the object again, and if that is unchanged sends the tag without quotes |
| A server has no bulk deletion, so old parts stayed | It then deletes them one by one |
| A server wants the bucket in its host name | `--virtual-hosted` |
| A gateway's restart ended a backup within 4 s | It waits two minutes for any 5xx but 501, and for a lost connection once the server has answered. A first fix waited as long for each part that had rotted on the server. Now it waits for the index, and then tries the part once more |
| A bucket's numbered copy did not stand in for a lost index, or one whose number had rotted upwards | Folders and buckets share one rule, and a damaged index never outranks a copy |

**Tests.** `backup_faults::providers`, and `the_copy_in_a_bucket_stands_in_for_an_index_that_has_rotted_or_is_lost`.
