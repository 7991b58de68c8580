# Bug 941: the console gave a new key to another station

A model that tested the clients found it on real processes, in 3 runs of 3.

**How it showed.** A station was removed while the Roster page's form was filled in for a later one. The key went to the station after that, which was shut out, and the nation lost its quorum.

**Cause.** A list's options have no keys, so a poll rewrites the selected one in place. The question before the change names no process.

The script is `bench/bugs/941-roster-form-changes-another-station`.
