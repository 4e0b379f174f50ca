package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// finding is one thing that some shards or nodes say. Many often say the same, as of a file that all have read.
type finding struct {
	admin.Warning
	Who []string `json:"who"`
}

func (f finding) String() string {
	who := f.Who[0]
	if len(f.Who) > 1 {
		who += fmt.Sprintf(" and %d more", len(f.Who)-1)
	}
	return fmt.Sprintf("%s: %s (%s)", who, f.Text, f.Code)
}

type findings []finding

func (all *findings) add(who string, w admin.Warning) {
	i := slices.IndexFunc(*all, func(f finding) bool { return f.Warning == w })
	if i < 0 {
		i, *all = len(*all), append(*all, finding{Warning: w})
	}
	(*all)[i].Who = append((*all)[i].Who, who)
}

// machineFindings gathers what each node that is up says is wrong with its own files and machine.
// It passes over a node whose API is out of this machine's reach, unless that leads its shard.
func machineFindings(t *federation.Topology, dir string, answers []client.NodeAnswer) (found findings) {
	var latest admin.TokensEdition
	if tokens, err := access.LoadTokens(dir); err == nil { // a client's machine need not have the file
		latest = tokens.Edition()
	}
	for _, a := range answers {
		if latest.Digest == "" || a.Tokens.Revision > latest.Revision {
			latest = a.Tokens
		}
	}
	for _, a := range answers {
		add := func(code, text string) { found.add(t.NodeName(a.ID), admin.Warning{Code: code, Text: text}) }
		refusal, refused := errors.AsType[*client.Error](a.Err)
		// A plane is shown the reader's token, which may have been revoked on purpose.
		unknownToken := refused && refusal.Status == http.StatusUnauthorized && t.Is(a.ID.Core(), federation.Ground)
		if unknownToken || a.Tokens.Digest != "" && a.Tokens.Digest != latest.Digest {
			add(admin.TokensMissed, "it goes by other tokens, and may take one that was revoked; run `baton apply`, after `baton pull` if another operator has changed them")
		}
		if distrust, ok := errors.AsType[*tls.CertificateVerificationError](a.Err); ok {
			add(admin.CertificateRefused, "its API's certificate is refused: "+distrust.Err.Error())
		}
		if a.Node != 0 && a.Revision < t.Revision {
			add(admin.RevisionMissed, "it goes by an earlier federation file; run `baton apply`")
		}
		for _, w := range a.Warnings {
			if w.OfMachine() {
				found.add(t.NodeName(a.ID), w)
			}
		}
	}
	return found
}

// diagnose returns what is wrong, and what is only worth knowing.
func diagnose(t *federation.Topology, status model.Status, machines findings) (troubles, notes []string) {
	var shards findings
	var links []admin.Link
	for _, site := range status.Sites {
		if site.Lost && !awaitsRenewal(t, site.Name) {
			troubles = append(troubles, fmt.Sprintf("%[1]s is lost: no shard hears its nodes there. If it stays away, run `baton repair %[1]s`", site.Name))
		}
	}
	troubles = append(troubles, lostMachines(t, status)...)
	for _, c := range t.Credentials {
		if c.Revoked {
			troubles = append(troubles, fmt.Sprintf("%[1]s is revoked; `baton credentials renew %[1]s` lets it in again with new credentials", c.Node))
		}
	}
	for _, shard := range status.Shards {
		troubles = append(troubles, troublesOf(t, shard)...)
		if shard.Leader == nil {
			continue
		}
		links = append(links, shard.Leader.Links...)
		for _, w := range shard.Leader.Warnings {
			if !w.OfMachine() {
				shards.add(shard.Name, w)
			}
		}
	}
	for _, f := range slices.Concat(shards, machines) {
		if f.Code == admin.ShortBuffer {
			notes = append(notes, f.String())
		} else {
			troubles = append(troubles, f.String())
		}
	}
	for _, core := range t.Cores {
		inService := slices.ContainsFunc(t.GatewaysInService(), func(id session.NodeID) bool { return id.Core() == core.ID })
		if len(troubles) == 0 && inService && !slices.ContainsFunc(links, func(l admin.Link) bool { return l.Core == core.ID }) {
			notes = append(notes, fmt.Sprintf("%s has not joined, so phones cannot reach %v; `baton gateway` runs it", core.Name, core.Routes))
		}
	}
	for _, g := range status.Gateways {
		if g.State == model.GatewayNotJoined && slices.ContainsFunc(status.Gateways, func(other model.GatewayStatus) bool { return other.State == model.GatewayUp }) {
			notes = append(notes, fmt.Sprintf("%[1]s has not joined, and carries no share; `baton gateway %[1]s` runs it", g.Name))
		}
	}
	return troubles, notes
}

// lostMachines is for a federation whose file names no sites. A repair counts each of its machines as one.
func lostMachines(t *federation.Topology, status model.Status) (troubles []string) {
	sited := deploy.WithSitesByMachine(t)
	if sited == t {
		return nil
	}
	for _, site := range model.StatusOf(sited, status.Shards).Sites {
		if site.Lost && t.SiteNamed(site.Name) == 0 {
			troubles = append(troubles, fmt.Sprintf("the machine %v is lost: no shard hears its ground nodes. If it stays away, run `baton repair %s`",
				deploy.HostsAt(sited, site.Name)[0].Address, site.Name))
		}
	}
	return troubles
}

// diagnoseLeaderless says which nodes of the silent shards do not answer, and what the others are waiting for.
func diagnoseLeaderless(t *federation.Topology, answers []client.NodeAnswer) (troubles []string) {
	for _, a := range answers {
		if !a.Leaderless {
			continue
		}
		if a.Err != nil {
			troubles = append(troubles, t.NodeName(a.ID)+" gives no status; start it, unless its API is only out of this machine's reach")
		} else if err := a.Unsound(a.ID.Replica()); err != nil {
			troubles = append(troubles, fmt.Sprintf("%s runs, and %v", t.NodeName(a.ID), err))
		}
	}
	return troubles
}

// awaitsRenewal reports whether a site has only revoked nodes that a repair has put there. It is silent, and not lost.
func awaitsRenewal(t *federation.Topology, site string) bool {
	nodes := deploy.GroundNodesAt(t, site)
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(id session.NodeID) bool { return !t.Revoked(id) || t.Node(id).MovedFrom == nil })
}

func troublesOf(t *federation.Topology, shard model.ShardStatus) (troubles []string) {
	if shard.Leader == nil {
		return []string{fmt.Sprintf("%s: %s; it has lost its quorum or is cut off", shard.Name, shard.Error)}
	}
	for r := range shard.Leader.ReplicasUp {
		if err := shard.Leader.Unsound(r); err != nil {
			troubles = append(troubles, fmt.Sprintf("%s.%d %v", shard.Name, r, err))
		}
	}
	for _, link := range shard.Leader.Links {
		if to, via := t.Core(link.Core), t.Core(link.Via); to != nil && via != nil && link.Up && !link.Foreseen {
			troubles = append(troubles, fmt.Sprintf("%s reaches %s only by a detour through %s", shard.Name, to.Name, via.Name))
		}
	}
	return troubles
}
