package plan

import (
	"cmp"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// A domain's part of the accounts is reckoned among at least so many, since anyone has a large part of a few.
	leastAccounts = 100_000
	// Every heartbeat's reply names the domains that are near their shares, but no more than so many.
	mostDomains = 256
)

// Stranger is a host that no operator has added.
type Stranger struct {
	Domain   string
	Accounts int64
	Use      model.DiskUse
}

// DomainLimits has the strangers under one domain share what one host may take of the disk, and more by their part of all accounts.
// For each domain that nears that, it returns the highest charge that one of its hosts may have. So its small hosts wait last.
func DomainLimits(strangers []Stranger, accounts int64, share model.DiskShare, lifetimes model.Lifetimes) map[string]int64 {
	if all := pool(strangers); share.Free == 0 || all.Use.Charge(lifetimes) <= share.LimitFor(all.Use)/2 {
		return nil
	}
	byDomain, limits := map[string][]Stranger{}, map[string]int64{}
	for _, s := range strangers {
		byDomain[s.Domain] = append(byDomain[s.Domain], s)
	}
	for domain, hosts := range byDomain {
		whole := pool(hosts)
		// With nine tenths of the accounts it has a hundred hosts' share, and each of its hosts meets its own limit first.
		others := max(1-float64(whole.Accounts)/float64(max(accounts, leastAccounts)), 0.01)
		limit := share.LimitFor(whole.Use) + int64(float64(share.Limit())*(1/(others*others)-1))
		if len(hosts) > 1 && whole.Use.Charge(lifetimes) > limit/2 {
			limits[domain] = level(hosts, limit, lifetimes)
		}
	}
	if len(limits) > mostDomains {
		charge := func(domain string) int64 { return pool(byDomain[domain]).Use.Charge(lifetimes) }
		for _, domain := range slices.SortedFunc(maps.Keys(limits), func(a, b string) int { return cmp.Compare(charge(b), charge(a)) })[mostDomains:] {
			delete(limits, domain)
		}
	}
	return limits
}

func pool(strangers []Stranger) (sum Stranger) {
	for _, s := range strangers {
		sum.Accounts, sum.Use.Bytes, sum.Use.Recent = sum.Accounts+s.Accounts, sum.Use.Bytes+s.Use.Bytes, sum.Use.Recent+s.Use.Recent
	}
	return sum
}

// level is the charge at which the largest hosts, with the others as they are, would fill a limit.
func level(hosts []Stranger, limit int64, lifetimes model.Lifetimes) int64 {
	slices.SortFunc(hosts, func(a, b Stranger) int { return cmp.Compare(a.Use.Charge(lifetimes), b.Use.Charge(lifetimes)) })
	largest := hosts[len(hosts)-1].Use.Charge(lifetimes)
	for charge := hosts[0].Use.Charge(lifetimes); 2*charge < min(largest, 2*limit/int64(len(hosts))); charge = hosts[0].Use.Charge(lifetimes) {
		hosts, limit = hosts[1:], limit-charge
	}
	return limit / int64(len(hosts))
}
