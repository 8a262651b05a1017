# On some machines, no test node reached another

- **Found by:** `bin/check-promises`, [seeds 870, 871, 873 and 874](../fault-tests.md#runs-of-bincheck-promises). It affects the test network only.
- **Attempt:** a new network namespace inherits the machine's IPv4 settings. A developer (model) ran the commands of `VirtualNetwork.addHost` for two hosts under nine combinations, three times each.

| Setting | A node reaches the router | And the other node |
|---|---|---|
| None, `rp_filter` 1 or 2, `arp_filter` 1, `arp_announce` 2, or `all/forwarding` 1 | 18 of 18 | 18 of 18 |
| `arp_ignore` 1 or 2 | 0 of 6 | 0 of 6 |
| `all/forwarding` 1 with `default/forwarding` 0 | 3 of 3 | 0 of 3 |

- **Cause:** writing 1 to `ip_forward` changes nothing if it is already 1, so new interfaces did not forward. `arp_ignore` suppresses the replies for an address that has a peer. Either gives the symptom, but the settings of the original machines were not recorded.
- **Fix:** `addHost` sets both on each interface.
- **Test:** `VirtualNetworkTest`; both cases failed before the fix. It changes only the router's settings, because a node's namespace inherits from the machine.
