# 578: STAPI refuses two parameters that its schema requires

**Found by** a model that tested clients against the published schema, 3 runs of 3. `?prefer=wait` on a search and `?order_id=` on statuses got 422, and the first blamed the body.

**Cause.** Only `limit` and `next` were allowed, and every fault of a POST was placed in its body.

**Fix.** Both are taken, if `order_id` is the path's. A fault in a query is placed there. It costs nothing.

**Test.** `TestDoor/the_parameters_that_the_schema_requires_are_taken`.
