# The HTTP API's server and client

## Problem

Each command is a new JVM, so the client's cold start is part of every job. The client must also know whether a failed submission can have arrived.

## Client

Time to the first response over plain HTTP in a new JVM, in four alternating runs on a loaded machine:

| Client | ms |
|---|---|
| `java.net.http.HttpClient` | 828 to 1250 |
| `HttpURLConnection` | 107 to 139 |

`HttpURLConnection` also has a separate `connect()`. A failure there is certainly `UNAVAILABLE`, and any later one is `OUTCOME_UNKNOWN`. It repeats a failed POST by itself unless the body is streamed, so bodies are streamed.

Commit 4e699359 replaced it with HttpCore, which starts faster still and has the same two properties ([client-start](client-start.md)).

A connection to a paused coordinator succeeds, and so does a write to a pooled connection whose server has died. Either would turn a certain failure into an unknown outcome. So before each change the client asks all coordinators for their state, and takes the first that answers as the leader.

A refusal after an unknown outcome stays unknown, because the first request may still be queued somewhere.

## Server

The JDK's server has TLS and needs no further library, and the API has about 20 routes. Javalin was not measured. Two surprises:

- Closing an exchange reads the rest of the request before it flushes the response. A 413 for a body that was announced but never sent did not arrive until the handler flushed it.
- `TCP_NODELAY` and the size limits are system properties.

## Dashboard

Browsers send a host's cookies to all of its ports, so a session cookie on a shared machine would reach other users' servers. The page keeps the bearer token in session storage instead, which also leaves no cross-site request to forge.

The first trace buffer dropped spans once a worker had used its share, which is 400 at 1,000 workers. The rest of the job would have looked like waiting. `SpanHistory` merges spans instead.

The first rule named every worker that blocked others in more than 2% of the time. On a real barrier run with one slowed worker of eight, it named five. The threshold now adds twice the median worker's share.

## TLS on loopback

Another user's process can bind the port of a stopped coordinator. Commit fb9bd88 kept plain HTTP there, with an HMAC proof of the token. That left three
holes: `curl` sent the token itself, a reloaded dashboard ran the other process's script with the token in its storage, and responses were not authenticated.
Commit e3fb308 uses TLS everywhere, so scripts need `--cacert`. Serving both protocols on one port was not built, because old scripts would keep the leak.

`--local` would pay for both ends of a handshake in a cold JVM, so its client calls the embedded coordinator's routes directly.

The handshake first added 0.25 s to each command on a loaded machine, 0.1 s of it for the JDK's P-256 tables. The client now builds those while it parses
its options, if it has four cores. Medians and ranges of five alternating runs on 12 cores, with a graph of two edges:

| Command | Before s | e3fb308 s | CPU s before | CPU s after |
|---|---|---|--:|--:|
| `job list` | 0.53 (0.49-0.57) | 0.57 (0.45-0.60) | 1.24 | 1.59 |
| `cluster status` | 0.57 (0.52-0.61) | 0.58 (0.49-0.61) | 1.31 | 1.63 |
| `pagerank --cluster` | 0.91 (0.78-1.00) | 0.96 (0.84-1.08) | 1.33 | 1.83 |
| `pagerank --local` | 1.35 (1.25-1.52) | 1.31 (1.27-1.40) | 8.47 | 7.75 |

## Details of the API

- The Java client retries for only 1 s if every coordinator refuses connections.
- A lease's `openTime` is the `exportSubmitTime` of a download.
- Lists of uploaded files count toward the 64 MiB of stored submissions only until their job ends.
- `DELETE /v1/outputs` waits 3 s for the workers. Of several names of one directory, the highest generation counts.
- A recorded status above 8 KiB lacks `stages`, `stragglers`, `schemas` and `sideInputs`.
