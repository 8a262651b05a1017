# A large import waited for the worst of all links

- **Found by:** a developer (model), on 472 separate machines.
- **Symptom:** An import took 145 s, against 17 s for an earlier release. The iteration's last snapshot also waited for silent links, and then lost a worker.
- **Cause:** Every worker fetched from every other, in 13 phases. Only the leader could route around a silent link.
- **Fix:** [Routes along the grid](../import-relays.md), from 128 workers with small shares.
- **Cost:** Such an import sends its bytes twice, and suspects a paused worker after 3 s at the earliest. A cut that no route avoids is reported after 6 s and not 2 s.
- **Test:** `RelayedPipelineTest`, `GridRouterTest`, `SilentLinkTest`.
