# Overlapping spans in traces

In 23 of 92 traces, an import's `encode block` overlapped an iteration's `load` on one track. Perfetto's slice tracker drops a complete event that
starts inside another and ends after it.

| Option | Outcome |
|---|---|
| Move an overlapping span to an extra track | Not built. It would show a task's time in the queue as work, on a thread that does not exist. |
| One model of the compute pool for all attempts of a worker | Chosen (3375704). Each attempt had assumed that it owned every thread. |

The export also shortens a span that starts before its predecessor ends, which rounding or a clock adjustment can still cause. Thread ids are now unique
across workers, because Perfetto's JSON importer looks some threads up by that id alone.

The events were checked by reading `json_trace_parser_impl.cc` and `SliceTracker::MaybeCloseStack` of Perfetto: the phases `M`, `X` and `i` have the fields that
the parser reads, and spans that only touch are valid. No trace was opened in Perfetto itself.
