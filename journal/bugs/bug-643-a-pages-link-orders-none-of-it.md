# 643: a STAPI page's link can order none of its opportunities

**Found by** a model that tested the clients, 4 runs of 4. A filter on the sun listed a radar's pass, and the page's link got `not_visible`.

**Cause.** In an order that filter means an optical image, and in a search it doesn't.

**Fix.** Such a page has no link of its own, as after other filters that an order can't keep. Each opportunity keeps its link.

**Test.** `TestAPageThatMayListRadarHasNoLinkThatOrdersOnlyOptical`.
