# Each federation's cache mapped all of `cache_bytes`

**Found by** an independent tester (a model) who read the code.

**Symptom.** With `RLIMIT_AS` at 4 GiB above a node's size and `cache_bytes` of 4 GiB, the uploads of a further federation got 503 "too few nodes could store the upload".
All nodes with that limit would fail alike. Strict overcommit counts the same mappings, and was not tried.

**Cause.** `SliceCache` reserved the address space of every slot that it could ever get, since pinned slices must not move. Its slot arrays took up to 80 MiB more.

**Fix.** It maps extents as it grows, each at least a quarter of its size, and keeps an address for each slot. A smaller share unmaps extents. If a mapping fails,
it reuses slots, as a full cache does. Under `RLIMIT_AS` all caches together get at most half of the free address space, since other allocations cannot fail as gracefully.

**Cost.** 8 bytes for each slot, and a copy of the slot arrays at each growth. Not measured.

**Tests.** `test_node_with_an_address_space_limit_serves_many_federations` and `test_cache_that_cannot_map_more_memory_reuses_its_slots` failed before.
