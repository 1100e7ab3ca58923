# A position was taken for other plants

**How it showed.** A reader whose limit to plants grew went on from its position, and so never got the new plant's present rows. It was never released.

**Cause.** A position named its table's feed, and not the plants that it had covered.

**Fix.** Its tag covers the plants. One of the whole feed still serves any plant, so that several readers can start from one snapshot.

**Test.** `TestAPositionServesNoPlantsThatItHasNotCovered`.
