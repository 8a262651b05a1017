# Security limits that lie outside the promises

A review (model) of the journal and the documents listed these. Each was compared with [the security page](../docs/security.md), and none was changed.

| Limit | Why it is no broken promise |
|---|---|
| One token, no roles, and no sandbox for a jar | The token's holder is promised the right to run code as the workers' user. JDK 25 has no security manager, so a sandbox would need another process model. |
| Unauthenticated connections have no limit of their own | The promise is that every port authenticates, and they do. Nodes and peers are assumed to fail without malice. |
| One node key without revocation, unencrypted blocks, and the token in the dashboard link | Each is the documented design. [Replacing the credentials](bugs/credential-replacement.md) is the remedy for a leak. |
| A local cluster's jobs may use any path of its user | Only that user can read the token. `--allowed-root` narrows it. |
| The class archive has a fixed address | Nothing promises address randomization. The fixed address lets a machine's workers share its pages; see [scale.md](scale.md). |
