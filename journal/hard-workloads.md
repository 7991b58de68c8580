# Traffic that we handle badly

`crisis` gave a worst p99 of 146 ms at 39a8fefa, while other traffic of the same size gave 8.6 s, or filled 78%. So four kinds of it became built-in workloads.
