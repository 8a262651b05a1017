# Files with two meanings and the same bytes

Earlier batches of model-written files found these misreads; [first-row-evidence.md](first-row-evidence.md) has the rules that were tried. They stay open.
Each row is one file that two writers produce with different intentions, so no reader can be right for both. Refusing the file would refuse the second writer's ordinary input.
A slash ends a line.

| Bytes | First writer | Second writer | Read as | Remedy for the other |
|---|---|---|---|---|
| `0<TAB>1 / 0<TAB>2 / 1<TAB>2` | pandas' `to_csv(sep="\t", index=False)` of the edges (0,2), (1,2) | A sorted list of three edges | Three edges | `--header true` |
| `17,20,31 / 4,22,9 / ...` | An id and two coordinates | Three integer coordinates | Three coordinates | `--id-column 1` |
| Edges `ann bob`, vertices `ANN / bob` | A vertex list in another letter case; rounded digits are alike | A list that adds the isolated vertex `ANN` | Three vertices | Spell the ids alike |
| `id,x / a,0.5 / b,1.5 / Total,2.0` | A spreadsheet with a sum | Three points, one of them the company Total | Three points | Remove the row |
| `a,b # note` | A comment after the row | The page title `b # note` | That id | Put the comment on its own line |
| Vertices `ann / bob`, with `--header true` | A list without a header, beside edges with one | A list whose column is named `ann` | One vertex, as the option states | `--file-option vertices.header=false` |
| A shard `citing,cited / eve,ann`, with `--header false` | A shard with a header | An edge between two words | Two edges, as the option states | `--column-names citing,cited` |

The opposite case has the same proof. `ann,bob / eve,joe` is two edges, or a header and one edge, and `0 1 / 0 1 / ...` is a repeated edge, or pandas' header above that edge.
These valid files are refused with a message that names `--header`, because either choice would silently misread the other writer's file.

Two parts of these findings had evidence, and are fixed: [a rounded number among string ids](bugs/rounded-number-among-string-ids.md) and
[a row counter in an array](bugs/row-counter-in-array.md).

## Tests

`AmbiguousInputTest` and `InputRowsTest.addsNoVertexThatIsAnotherInUpperCase` assert the meaning that is not read, and are expected to fail.

**Later.** [The text rules are frozen](frozen-text-rules.md) has the present rule and tests.
