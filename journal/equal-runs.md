# Wrong runs that no rule can refuse

Each row is a run that succeeds on other data than its user meant, beside an ordinary run with the same commands, files and times. A rule that refuses the first refuses the second, which is promised to work. Nothing was built for these rows.

| Wrong run | Ordinary run | What separates them |
|---|---|---|
| In a reused directory, producers 0 and 1 write their shards and manifests again, and producer 2 does not run. | Producers 0 and 1 are repeated to correct their shards. | Only a name for the run that the user supplies |
| With `--file-count any`, a machine's directory is emptied before the first listing. | That machine's producer had no rows. | A manifest from each producer, or a count |
| A command with an idempotency key is repeated after its input has changed, for the new data. | It is repeated after exit code 4 or an interrupt. Its job was accepted, so the producer was free to replace the input. | A new key, or `stagger run`, whose key covers the input |
| Text or `.fvecs` is cut after a row, or `.snappy` after a block. | The writer had fewer rows. | A manifest with sizes |
| `1 2 / 3 45` and its newline are cut to `1 2 / 3 4`. | `"\n".join(rows)` wrote the edges (1, 2) and (3, 4). | The same |

- **A stamp in the manifest does not help.** Both runs of the first row call `stagger manifest` with the same arguments at the same times, so a date, a counter or a checksum that it adds is equal in both. A run id must come from the user, on every producer and on the job. The name of a new directory is such an id already, so an option would add a second way to state it, and protect no one who omits it.
- **Python's `run_job` refuses both runs of the third row**, with `CONFLICT`. The command cannot, because its messages for exit code 4 and an interrupt promise that the repeat attaches.

[Files with two meanings](identical-bytes-two-meanings.md) and [a mount that is lost just before its machine](absent-host-mounts.md#limits-each-with-the-ordinary-run-that-has-the-same-evidence) have their pairs already. A rule for the latter would stop every job on a shared mount for one dead machine.
