package store

// BlockHistory takes every turn for history, as a crowd of replays would.
func (s *Store) BlockHistory() bool { return s.replayTurns.TryAcquire(bulkReads) }
