# The plan of `shoal recover` hid that it vouches

**Found by** a tester who gave up the only holder of a write, while the other holder's machine had been rolled back. It was never released.

**How it showed.** The plan said only that the node would be removed. After `--apply`, an acknowledged row was gone, though the promises give up only what the plan names.
An operator who could still have started that node had no reason to.

**Cause.** A recovery ends the waits for its lost nodes by vouching for the suspects. It looked for them only when it was applied, and never reported them.

**Fix.** Both the plan and the result name those nodes, and say what is lost if one was rolled back.

**Tests.** `recovery`: `TestARecoveryEndsTheWaitForALostNode`.
