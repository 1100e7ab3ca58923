# Finalizing left a stopped node behind

**Found by** a model that tested the operator's tools (N962). It was never released.

**How it showed.** With one node stopped to go back to 0.6.0, `shoal upgrade finalize` succeeded, where the manual says that every node must answer.

**Cause.** All steps of finalizing belonged to version 7, so none ran from 7 to 8. That included the refusal beside two histories.

**Fix.** Both checks run on the way to every version.

**Test.** `TestFinalizingLeavesNoNodeBehind`.
