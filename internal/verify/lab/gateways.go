package lab

import (
	"maps"
	"net/netip"
	"slices"

	"baton/internal/verify/lab/links"
	"baton/internal/verify/lab/scenario"
)

func runsGateways(h Host) bool { return h.Gateways }

// gatewaysApart reports whether the gateway nodes are processes on hosts of their own. Otherwise each crowd runs those of its route.
func (r *run) gatewaysApart() bool { return slices.ContainsFunc(r.Hosts, runsGateways) }

// placeCrowd returns a crowd's host: that of its pod, if it is in one.
func (r *run) placeCrowd(index int) int {
	if pod := r.Plan.Crowds[index].Pod; pod != scenario.NoPod {
		return r.phonesHost(pod)
	}
	return r.phonesHost(index)
}

// phonesHost returns the host of the pod or the crowd with that number. They go round the hosts of phones in turn.
func (r *run) phonesHost(number int) int {
	hosts := indexesOf(r.Hosts, runsPhones)
	return hosts[number%len(hosts)]
}

// placePhones returns the addresses of the crowds that are not where the federation file has their gateways.
func (r *run) placePhones(hosts []netip.Addr) links.Phones {
	phones := links.Phones{}
	for i, c := range r.Plan.Crowds {
		if r.gatewaysApart() {
			phones[c.Gateway] = hosts[r.placeCrowd(i)]
		}
	}
	return phones
}

// eachGateway does something to all of this host's gateway processes at once.
func (r *run) eachGateway(do func(*node) error) error {
	return inParallel(slices.Collect(maps.Values(r.gateways)), do)
}
