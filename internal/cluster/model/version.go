package model

// ClusterVersion says which commands, formats and calls the nodes of a cluster
// may use. It is replicated, and rises once every member can apply the next.
type ClusterVersion uint32

const (
	// Version1 is the first release, whose nodes state no version.
	Version1 ClusterVersion = 1
	// Version2 records jumps of the seq, and is the first that is decoded strictly.
	Version2 ClusterVersion = 2
	// Version3 is the third release.
	Version3 ClusterVersion = 3
	// Version4 releases large parked commits one at a time.
	Version4 ClusterVersion = 4
	// Version5 is the fifth release.
	Version5 ClusterVersion = 5
	// Version6 is the sixth release.
	Version6 ClusterVersion = 6
	// Version7 is the seventh release. Below it, a committed command does exactly what the sixth did.
	Version7 ClusterVersion = 7
	// Version8 is the eighth release. Below it, a committed command does exactly what the seventh did.
	Version8 ClusterVersion = 8
	// Version9 is the ninth release. Below it, a committed command does exactly what the eighth did.
	Version9 ClusterVersion = 9
	// OldestServed is the lowest at which this program serves, or runs beside another. It applies the logs of all
	// earlier ones, and a leader moves their data here before anything else.
	OldestServed = Version8
	// NewestVersion is the highest that this program can apply.
	NewestVersion = Version9
)

// Reached reports whether the cluster is known to be at a version or later, so that every member runs a program that knows it.
func (v *View) Reached(version ClusterVersion) bool { return v.ClusterVersion >= version }
