# Readers take an output on the workers from the log

**Problem.** `--init`, `{previous-date}` and `run` searched the directories of the workers that were up, and merged generations, export times, downloads and missed publications.
Each absent machine, unreadable directory or unreported download needed another rule. Three of the resulting known issues were wrong answers with exit code 0.

**Decision.** One record decides a path. The client asks for it, and compares it with its own directory in one class, `RecordedOutput`.

| Record | The client's directory | Result |
|---|---|---|
| None | Anything | Plain files |
| Current | Absent, empty, unreadable or a lower generation | The pinned centroids |
| Current | That generation, or that job | Its own file, or else the pinned centroids |
| Current | Another job, or other files | Fails, and names both |
| Current, without centroids | Not that generation or job | Fails |
| Deleted | The exported directory itself | `{previous-date}` skips it, and `--init` fails |
| Deleted | Anything else | Plain files |

An import sends each output's paths and generation with its listing, and the leader compares them. Downloads and `--local` refuse a directory with `_GENERATION`, so nothing but an export to the workers changes such a path.

## Where the code corrected the design

- **A current copy is read before the pinned block.** The design always downloads. But the block has two replicas, and every machine of the export has the file. With both replicas down, a client on such a machine would have failed where it used to work.
- **A parent that is missing counts as unreadable.** The design lists the nights on the workers only if the client may not read their parent. A client that does not mount it has the same view, and would have started cold beside a night of 637f048, which has no record.
  The cost is one listing job when the previous day has no record. The listing only refuses: it never selects a night.
- **A normal listing cannot prove absence.** It reports a missing and an unreadable directory with one error, and waits for absent machines. The role `presence` counts files, waits for nobody, and fails only for an unreadable directory.
- **A night without centroids is selected, and then fails.** The old search skipped it, which changed the result.
- **PageRank to a tolerance skips a recorded night that no running worker has.** Otherwise a night removed with `rm` would fail every later night, for a start that affects only the time.
- **A user's own file is never refused after a restore.** `--init start.csv` is in no output, so no lost record can concern it.

## No conclusion without evidence

Three wrong answers remained, and each came from a reader that took silence or a guess for absence or presence.

| Case | Before | Now | Cost |
|---|---|---|---|
| `--init` names an earlier release's output that no machine has | Its pinned centroids | Fails, by the check that the search already made | One listing, for such records alone |
| The client lacks the parent, and a machine is down | The running machines decided that a night was absent | Every machine must answer | A first night waits for a machine that is down, unless the user creates the parent. The message says so. |
| Python searches for an unrecorded output | 62 guessed dates, with a request for each | The workers name the directories | On a cluster that has such outputs, every search needs every machine. Other clusters save the 62 requests. |

Asking only the running machines once a night of this release is found would spare that last cost. A backfill would then hide a later unrecorded night whose machines are down, so it was rejected.

## Rejected

- One request for all 62 dates. After a restore, only a verified record of the previous day may answer, so the client asks for one night at a time and stops at the first.
- Keeping the assignment's list of missed publications for a PageRank warm start whose holders are all down. Such a job now starts cold whenever no worker sees its warm start and a machine is absent. A mistyped path then costs time, but the ranks are the same.
- With `upload = "never"`, a key without any file digest when no worker sees the input. It would match a later run with other content. The run fails instead.

## Remains

- A night that the client reaches neither directly nor by a recorded name is [skipped](bugs/outputs-that-no-record-shows.md).
- `--local` on a machine without the directory, or an earlier release's client, can still write at a recorded path. That machine then refuses `--init`, and the others use the record.
