# A node that returned at a new address was not reached for 30 s

- **Found by:** an independent tester (model).
- **Symptom:** It took 30 to 35 s to become ready under its DNS name.
- **Cause:** The JVM caches an address for 30 s.
- **Fix:** `bin/lib/jvm.options` sets 2 s.
- **Cost:** More lookups while connections fail. Established connections need none.
- **Test:** `AddressCacheTest` failed before. The tester's run was not repeated.

A failed lookup is still cached for 10 s. The JDK's `java.security` sets that, and overrides the system property.
