# A map to work on

**The problem.** The console drew one fixed world, at 40 km to a pixel, which is a whole scene. Nobody could aim at a harbour or draw an area.

The map is that of commit ff3034a, on OpenLayers, which draws in any projection and has tools for drawing. MapLibre needs WebGL and workers, which the security policy forbids.
Its 1.1 MB are committed, gzipped, so that Go alone builds the program. The 826 kB of fine coast are fetched only on zooming in.

- **A form is kept in the history's entry,** and not in the address, so that a note goes into no bookmark.
- **Links to the other replicas carry no token.** That costs a second sign-in. But a browser can't check who answers at a roster's address.
- **The search is not cut at 12 hours.** It stops at 40 rows anyway.
- **Only the screen showed** that nine pages wrapped the header at 1280 pixels. The browser test then clicked 55° where it meant 80°: the world was fitted before the header and the lab's footer had taken their room. It is now fitted again until someone moves it.
