# Pods with a pricer

**Problem.** The match reserves every candidate that it lists, so that a gateway may fund any combination. With a pricer it lists 16 per slot,
so the first slot reserved up to 15 campaigns that it would not use. With five campaigns, three slots, `poddedupe` and a pricer that declined the best three, the answer had one bid instead of two.

| option | result |
|---|---|
| Call the pricer once per slot, and match the next slot afterwards | Exact, but each slot costs a handover between two threads, and the API promises one call per request. Not built |
| List each slot's best 16 without reservations, and reserve after pricing | A pricer that changes nothing would fill less than no pricer does: at most 16 slots, and none after the first if the best 16 share a domain or are too long. Not built |
| The same, and each list also has the slot's winner at the built-in prices | Chosen. A pricer that changes nothing fills the same slots with the same campaigns |

`PodSelection` keeps each candidate's duration and keys, because the index and the parser serve other requests while the pricer runs. It reserves with the same code as the match: winners first, then runners-up.

**Cost.** A request with a pod and a pricer loads its query twice and allocates a second `Pods`. Other requests pay one null check per candidate.
A campaign below a slot's 16 candidates is still not considered, as for any impression.
