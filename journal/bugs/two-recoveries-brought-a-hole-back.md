# Two recoveries at once brought a hole back

**How it showed.** Found by a tester, a model that wrote none of the code. Every voter had a hole, and two `shoal recover --apply` ran at once. Both succeeded, and most nodes then failed `/ready` for good, in 5 of 7 runs.

**Cause.** Both acted on one survey. The slower fetched the other replicas' rollups again after the first revival had given them up, and revived the range again.

**Fix.** A node takes those steps one at a time, and skips any whose survey is from before its last revival of that range. The script was right in 4 of 4 runs.

**Tests.** `TestNoStepFollowsARevivalFromTheSameSurvey`. It covers the rule alone; only the script ran two real commands.

**On the way.** Two commands that choose different survivors are not kept apart.

**Cost.** None.
