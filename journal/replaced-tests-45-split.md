# Tests changed while the ledger was split

| test | change | why it is as strict |
|---|---|---|
| `TestANewLifeAccountsForEveryKindOfState` | It also looks for prefixes in the ledger's subfolders | Prefixes moved there. Its list is unchanged |
| the planted bug "a witness signs rivals" | It patches `witness/record.go` | The same line, which moved. Seed 66 finds it |
| `TestTheNextRelease` | Its made-up release keeps live orders under `0x80`, not `}` | Package `keeperset` took `}`. The made-up release then shared that prefix with it, and the nation had no leader after the upgrade. Orders still move to other keys, and no limit or step changed |
| `TestTheLargestTypesDoNotGrow` | `Node` may have 172 methods, not 171 | It is looser by one. The first count missed a change that was landing at the same time |
