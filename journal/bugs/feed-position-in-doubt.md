# A feed's position could miss a write after most machines rebooted

A mark may pass a write that is late, and a later entry stamps the write above it. If most voters reboot first, the write keeps its stamp, and the range only refuses
reads at the stamps in doubt. A position of that moment went on from a later snapshot, which is not refused, and skipped the write for ever.

It was found by reading `command.Yields`, minutes after the feed was merged and before any release. No fault run had shown it.

Refusing every position among those stamps would have been wrong too: the write's own position is among them, so no reader could get past it. A position now also has the stamp of
the read that gave it. It is refused only if that read was no later than the doubt, and the range has logged a change in doubt up to the position.

Test: `TestAPositionThatARestartHasPutInDoubtIsRefused`.
