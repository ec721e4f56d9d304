package record

// Holding asks what a host has of an account, and then holds the answer.
type Holding struct {
	DID           string
	Account, Host uint32
	// Since leaves out what was written up to that rev. With 0 the answer is the whole repository.
	Since uint64

	// Records holds each path's ShortCID. Gone lists the paths of the first repository that have been deleted, unless Since is 0.
	Records map[string]uint64
	Gone    []string
	// Hindered says that the host's exports of the account misbehave.
	Hindered bool
}
