// Package operator holds the operator's commands. Each one talks to a node over
// HTTP, and touches no data folder.
package operator

// Commands are sub-commands for kong. They need a context.Context to be bound.
type Commands struct {
	Cluster clusterCommands `cmd:"" help:"Create the cluster, see its state, and take nodes out."`
}
