# Authenticating and encrypting node links

## Problem

Every connection must authenticate, and links that leave the host must use TLS. A worker has one core and a cold JVM, so handshakes,
encryption and their JIT compilation all come out of job time.

## Measurements

`NetworkBenchmark`, with both sides in one cold JVM pinned to one core of a shared AMD EPYC host (load average about 13 on 32 cores).
Process CPU ms, three alternating runs, on the network of commit 88c3faa. `-Dio.netty.handler.ssl.noOpenSsl=true` selects the JDK.

| Provider and link | Start | First connection | 49 more | 20,000 round trips | 1 GiB |
|---|---|---|---|---|---|
| BoringSSL, same host | 1740, 1460, 1810 | 230, 330, 300 | 870, 1060, 1020 | 1620, 1750, 1590 | 2540, 2690, 2910 |
| BoringSSL, encrypted | 1590, 1770, 1690 | 230, 220, 370 | 730, 620, 1190 | 2160, 1830, 2560 | 2970, 3110, 3150 |
| JDK, same host | 2320, 2430, 2820 | 530, 450, 510 | 2970, 1810, 1890 | 1720, 1480, 1660 | 3050, 2110, 1670 |
| JDK, encrypted | 2640, 3040, 2450 | 480, 630, 660 | 1810, 2720, 2200 | 4280, 5130, 3140 | 4520, 5820, 3600 |

## Decisions

- **BoringSSL.** By the medians, handshakes and encrypted round trips cost about half of the JDK's or less, and bulk data 0.7 times.
- **Mutual TLS on every connection, then plaintext on a direct same-host link.** That saves 25% on round trips and 14% on bulk data. An HMAC
  challenge would avoid the handshake but is a home-made protocol that a local relay can forward. Unix sockets need a second kind of address.
  Neither was built. The sides compare their socket addresses inside TLS, so a relayed link stays encrypted.
- **The Netty loop is the node's event loop**, with one connection for each peer and service, used in both directions. A message needs no
  thread hop, and heartbeats need no frame interleaving. No alternative was measured.
- **`TCP_USER_TIMEOUT` detects cuts.** An application ping would close the connections of a process that is merely overloaded.
  The recovery time after real packet loss is unmeasured.

## Wrong guesses

- Loading the native libraries was expected to dominate start-up. A profile showed PBKDF2: given a bare private key, Netty puts it in a
  PKCS12 store. A key manager on an in-memory JKS store cut start-up from 1460-1930 ms to 780-930 ms (separate sets of runs).
- Netty's pooled allocator, and turning off its leak detection and JFR events, gave nothing outside the noise.

## Open

A compiler directive that keeps Netty, Protocol Buffers, `transport` and `storage` out of C2 cut the cold round trips from 1570, 1470 and
1390 ms to 920, 1100 and 870 ms, and the first GiB from 2040, 1520 and 1780 ms to 990, 1200 and 950 ms (load average near 100). It is not
applied, because its effect on a whole job and on a warm JVM is unmeasured.
