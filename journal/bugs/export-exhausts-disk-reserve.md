# An export filled the disks, and ended the coordinators on them

- **Found by:** an independent tester (model).
- **Symptom:** an export on the workers that did not fit wrote until `ENOSPC`. A coordinator that extended its log at that time exited.
- **Cause:** only blocks respected the disk's reserve.
- **Fix:** before each part, `DiskReserve` compares the running writes with the space beyond the reserve, if the output is on the data directory's file system. A part counts as three times its bytes in the block.
- **Cost:** a few system calls for each part. An export can fail although it would have fitted by less than its running parts.
- **Remains, by reading:** the workers of one machine do not count each other's running writes. A client's own download, `top.tsv` and the assembly of a shared array are not checked.
- **Missed at first:** an output that is itself a link to another disk was compared with the disk of the link, and refused. `DiskReserveTest.followsALinkThatIsTheOutputItself` failed before.
- **Test:** `DiskReserveTest` covers the new class. Only the tester's script, which needs small file systems, showed the failure.
