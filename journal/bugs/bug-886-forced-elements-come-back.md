# Bug 886: a returning pilot's forced elements replaced its stand-in's

A model that tested the fixes of blackouts found it by reading. It has been shown only in the rules.

**How it showed.** A pilot had once forced elements, was revoked, and missed its stand-in's fresher ones. After its reinstatement, every partner went back to its old ones.

**Cause.** A pilot's daily repeat marks forced elements as a correction, which replaces even newer ones. That mark never ended.

**Fix.** A pilot repeats the mark only in the term in which it forced them. A pilot that was cut off has repeated it unawares, so a partner also ignores the mark until that pilot's own log has shown the revocation.
Commit 07dbc7e0 put the term into the notice instead, which would have changed the protocol.

**Cost.** Ledgers 42 and 43 kept no term. Where a pilot has ever been revoked, it no longer repeats the mark on what it forced under those, so a partner that missed the first notice needs them forced again.
A reinstated pilot that still runs 42 or 43 goes on repeating the mark until it upgrades, or loads the fresher elements.

**Tests.** `TestForcedElementsFromBeforeARevocationReplaceNoStandIns`, `TestACutOffPilotsRepeatsReplaceNoStandInsElements`, `TestAReinstatedPilotRepeatsWhatItHasForcedSince`.
