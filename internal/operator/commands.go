// Package operator holds the operator's commands. Each one talks to a node over
// HTTP, and touches no data folder.
//
// Flags that belong to one use of a command, such as --yes, are tagged env:"-"
// so that a forgotten variable cannot set them.
package operator

// Commands are sub-commands for kong. They need a context.Context to be bound.
type Commands struct {
	Cluster    clusterCommands  `cmd:"" help:"Create the cluster, see its state, and take nodes out."`
	Hosts      hostCommands     `cmd:"" help:"List, add, import, ban and limit hosts."`
	Domains    domainCommands   `cmd:"" help:"Ban every host under a domain."`
	Accounts   accountCommands  `cmd:"" help:"Take accounts down, and restore them."`
	Crawl      crawlCommands    `cmd:"" help:"Open or close requestCrawl to new hosts."`
	Consumers  consumerCommands `cmd:"" help:"List, disconnect and ban the feed's consumers."`
	Plans      planCommands     `cmd:"" help:"Set what consumers may use."`
	Keys       keyCommands      `cmd:"" help:"Give consumers keys, and revoke them."`
	Usage      usageCommand     `cmd:"" help:"Show what each key has cost."`
	Resyncs    resyncsCommand   `cmd:"" help:"List the accounts that are being checked or resynced."`
	Explain    explainCommand   `cmd:"" help:"Tell why an account or host is or is not coming through."`
	Tokens     tokenCommands    `cmd:"" help:"Give operators tokens of their own, each with a role."`
	Audit      auditCommand     `cmd:"" help:"List the changes that operators have made, newest first."`
	Backup     backupCommand    `cmd:"" help:"Save all that only the relay has, while it runs."`
	Identities identityCommands `cmd:"" help:"Carry the directory's identities from one relay to another."`
	Backfill   backfillCommand  `cmd:"" help:"Print every record of some collections, one JSON line each."`
	Tail       tailCommand      `cmd:"" help:"Print the feed, one line an event."`
}
