# Bugs 830 and 831: stand-ins' blackouts across an upgrade

A model that tested the fix of bug 810 found both on real processes. They came with that fix, and are open. Their scripts are in `bench/bugs`.

**830.** Lifting a dead blackout of ledger 42 leaves other nations' orders refused.

**831.** A satellite or partner that took a stand-in's list before upgrading lacks its lasting mark, so an order runs in a listed blackout.
