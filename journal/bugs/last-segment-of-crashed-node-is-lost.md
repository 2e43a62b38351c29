# The last manifest segment of a crashed node is lost silently

**Found by** an independent tester (a model), by reading the code, and then on real processes. No release has the manifest.

**How it showed.** A storage node was killed right after an upload, and the cluster continued. Later the store lacked one object, the manifest segment of that upload.
`backup restore` exited with 0, and lacked the uploaded row.

**Cause.** Only a later segment of the same log reveals a missing one. A node that crashes or stops within 8 s of an upload never writes that, and no running node checks its log.
The next leader's checkpoint would have repeated the extent, but a node wrote one per key and seventh of the window, so a former leader wrote none.

**First fix, since removed.** In each round, a node removes the spans that it does not lead from its record of written checkpoints. It therefore writes another when it regains one. Splits and merges still cause none.
In one run of 85 s per version with five storage nodes, about 2,500 operations and a kill every 7 s, the manifest had 0.28 MB before and 0.51 MB after. The runs ended with 22 and 41 ranges.

| Option that was not built | Reason |
| --- | --- |
| An empty segment after every upload | It adds a PUT per round, and a crash can still precede it unless each snapshot waits for it. |
| A checkpoint at each start of a leadership | Splits and merges could then rewrite up to 8,192 records each. |
| Other nodes record the length of unsealed logs | They would have to list the whole manifest often, which grows with the cluster. |

**Limit.** A node that loses and regains a range between two of its rounds, which are 4 s apart, writes no checkpoint for that.

**Its failure.** After that fix, the case passed one full run of the reproductions and failed the next, in which it had removed three segments. The cause was not diagnosed. It may be the limit above,
or the case may also have removed the next leader's checkpoint.

**Fix.** [Length markers](manifest-tail-is-lost-with-cluster.md) reveal the loss without any later writer, which covers both possible causes. The additional checkpoints were removed.

**Test.** test/bugs/backup/last_segment_of_crashed_node_is_lost.
