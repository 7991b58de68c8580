# Bug 942: a retry was answered from old disks

A model that tested the fixes of bugs 856 and 860 found it on real processes, in 3 runs of 3.

**How it showed.** A nation on old disks had halted, and was reading its copy. For 0.7 s, a repeat of a cancelled order got 201 `accepted`, also with a revoked token.

**Cause.** Reads wait for the copy, but orders don't, and `screen` answers a known id from the archive.

The script is `bench/bugs/942-retry-shows-an-old-order`.
