package repair

// limits are those that go by the node's memory. A job takes about 40 KB, a suspended one 3 KB, and an account's attempts under 1 KB.
type limits struct {
	// nodeJobs are beyond those that each host may always have.
	nodeJobs, hostJobs           int
	nodeSuspended, hostSuspended int
	remembered                   int
}

// limitsFor gives repairs about a tenth of the memory, up to what hosts can keep busy.
func limitsFor(memory int64) limits {
	jobs := int(min(memory/(512<<10), 4096))
	return limits{nodeJobs: jobs, hostJobs: jobs / 4, nodeSuspended: 4 * jobs, hostSuspended: 2 * jobs, remembered: 16 * jobs}
}
