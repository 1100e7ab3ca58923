# A demoted node of 0.5.0 was ready at once

**Found by** a tester who rebooted the machines of a half-upgraded cluster in turn by `/ready`, beside the real 0.5.0. It was never released.

**How it showed.** In three tries of three, the whole cluster refused for as long as the second machine was off. With all nodes on 0.5.0 it served throughout.

**Cause.** The upgraded leaders demoted the old node during its reboot. Release 0.5.0 knows no demotion, so that node called itself ready while its ranges and the clock had two members.

**Fix.** Only a node that last ran 0.6.0 is demoted. Demoting none before finalizing would leave an upgraded cluster with the waits, and without their automatic remedy.

**Tests.** `node`: `TestANodeOfTheLastReleaseIsNotDemoted`.

**Left.** A node that goes off with 0.6.0 and comes back with 0.5.0 is still ready too soon. `shoal status` lists its ranges until it votes again.
