# A moved cache arrived in another byte order

**Found by** an independent tester (model), k-means and custom jobs.

**Symptom.** A custom job that wrote its cache to a default `ByteBuffer` completed with a count of 2.7e18 for 600,000 once a slice moved.

**Cause.** The transport keeps only bytes, and the receiver set little-endian order.

**Fix.** `IncrementalMapper` appends the order to the state and restores it, so `restoreCache` gets a buffer equal to the one that `encodeCache` returned.

**Attempts.** Always passing big-endian order was rejected: it would silently break the jars that write little-endian order and rely on getting it back.

**Cost.** One copy of each moved state. A jar that returns little-endian bytes in a big-endian buffer, and never sets the order when it reads, must now set it.

**Test.** `ClusterEquivalenceTest.movedCacheKeepsItsByteOrder` failed before for big-endian order.
