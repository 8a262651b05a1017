# The notebook functions changed ids

- **Found by:** an independent tester (model).
- **Symptom:** One missing point id rounded all others to float64. A warm start missed string ids, and gave float ids the ranks of other vertices. Python integers from 2^63 were refused.
- **Cause:** Point ids were not checked. Every id but an integer was numbered, except in the warm start. Arrow infers int64.
- **Fix:** A missing point id is an error. Text and whole floats reach the engine as they are. Other ids are numbered in all inputs at once, and a file beside them is refused.
- **Cost:** Text ids take more CPU time; see [the design](../python-tables.md).
- **Test:** `test_a_missing_point_id_is_refused`, `test_an_output_is_a_warm_start_of_edges_in_memory`, `test_numbered_ids_match_a_warm_start_in_memory`, `test_python_integers_may_be_unsigned`.
