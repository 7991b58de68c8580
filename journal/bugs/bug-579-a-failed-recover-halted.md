# Bug 579: a `boreal recover` that failed had halted the nation

A model that tested revocations found it. At a revoked nation, `boreal recover no-such-folder/life-2.key` said only `no such file or directory`. The nation was then halted, and a plain reinstatement no longer brought it back.

The command asked for the new life, which halts a revoked nation, before it loaded or saved the key. It now does the key first. If the request then fails, an unused key file stays, and the next run takes it.

`TestARecoverThatCannotSaveItsKeyAsksForNoLife` fails without the fix.
