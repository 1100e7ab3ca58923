# A slow client lost the refusal of its message

**Found by** a full run on a crowded machine, in which `node` `TestAMessageThatCannotFitIsRefusedByName` failed.

**How it showed.** A client sent 40 MiB to a node that had no memory for it, and got `broken pipe` in place of the error. Any link below about 300 Mbit/s would give that too.

**Cause.** A node discards the rest of a refused message before it closes, since unread input resets the connection. The one second that bounds the sending of a last error bounded that too.

**Fix.** The discarding has a minute of its own. A node that stops, or a session that is terminated, still ends the connection within a second.

**Test.** `node` `TestAClientOnASlowLinkLearnsThatItsMessageCannotFit` failed in 3 of 3 runs without the fix.

**Cost.** A client that stops in the middle of such a message keeps its connection for a minute.
