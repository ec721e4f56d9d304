package repair

import "driftwood.example/driftwood/internal/cluster/model"

// A look at a host costs a dozen misses of the processor's cache. So a node that has scannedTogether or more takes
// the connected ones in turns, and sees a reset or an outage up to mostTurns scans after it began.
// Those, and one more scan, must fit into the 5 s for which ingest keeps a connection whose cursor was called outdated.
const scannedTogether, mostTurns = 2000, 4

// sitsOut reports whether a scan leaves out a host that was connected at the last look.
func sitsOut(id model.HostID, scan, hosts int) bool {
	return (int(id)+scan)%min(1+hosts/scannedTogether, mostTurns) != 0
}

// sitsOutIfSilent is sitsOut for a host with no news, which takes turns on a smaller node too. Each of those is a turn by sitsOut too.
func sitsOutIfSilent(id model.HostID, scan, hosts int) bool {
	turns := min(1+hosts/scannedTogether, mostTurns)
	return hosts > leastScanned && (int(id)+scan)%(mostTurns/turns*turns) != 0
}
