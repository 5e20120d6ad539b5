# `DiskFilling` ignored the volume of `shares/`

Found by the independent test of the operators' tools. It broke O9.

**How it showed.** Nobody was paged with 64 MB left there.

**Cause.** The rule named only `tollway_disk_free_bytes`.

**Fix.** It applies both tests to `tollway_shares_free_bytes` too.

**Cost.** None.

**Tests.** The case of `DiskFilling` in `deploy/prometheus/alerts.test.yml`.
