package lineproto

// IsBadQuality reports whether a sender's word on a reading says that it must not be used.
func IsBadQuality(quality string) bool { return isBad([]byte(quality)) }
