package model

// Silence says when the log has no head of an account's, by the seqs of kept rows. It is noted from Version7 on, while records are kept.
type Silence struct {
	// Since is 0 if the last head is from before that.
	Since int64
	// Earlier is the silence that the account broke while the records of a gap were being imported again.
	Earlier SeqRange
}

// BrokenAt is the silence once a head has been given a seq.
func (s Silence) BrokenAt(seq int64, k *Keeping) Silence {
	switch since := max(s.Since, k.Upgraded); {
	case len(k.Scopes) == 0:
		return Silence{}
	case k.Gap == 0:
		return Silence{Since: seq}
	case since <= k.Gap:
		return Silence{seq, SeqRange{After: since, Last: seq - 1}}
	}
	return Silence{seq, s.Earlier}
}

// SpansGap reports whether the account wrote nothing in the part of the log that the kept files lack.
func (s Silence) SpansGap(k *Keeping) bool {
	return max(s.Since, k.Upgraded) <= k.Gap || s.Earlier.After <= k.Gap && s.Earlier.Last >= max(k.Gap, k.Intact)
}
