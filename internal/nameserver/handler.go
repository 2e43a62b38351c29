package nameserver

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/baltra/baltradb/internal/tenant"
)

const (
	// addressTTL is zero, because all connections that share a cached answer go to one node. See journal/steering.md.
	addressTTL = 0
	// staticTTL is that of the zone's own records, in seconds.
	staticTTL = 300
	// negativeTTL lets a resolver cache that the nodes have no IPv6 address, which most clients ask with each lookup.
	negativeTTL = 60
	// maxPacketSize is the EDNS size that needs no fragments.
	maxPacketSize = 1232
	// maxDomainLength leaves room for a database's name within 253 characters.
	maxDomainLength = 253 - 64
)

// neonLabels replace the database's label in the requests of Neon's HTTP driver.
var neonLabels = []string{"api", "apiauth"}

var domainExpression = regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)+$`)

// Domain is a fully qualified name in lower case.
type Domain string

// UnmarshalText accepts any letter case, with or without the final dot.
func (d *Domain) UnmarshalText(text []byte) error {
	name := dns.CanonicalName(string(text))
	if !domainExpression.MatchString(name) || len(name)-1 > maxDomainLength {
		return fmt.Errorf("domain name is %q, expected one like db.example.com of at most %d characters", text, maxDomainLength)
	}
	*d = Domain(name)
	return nil
}

// Handler answers for one zone.
type Handler struct {
	Zone Domain
	// NameServers holds the targets of the zone's NS records.
	NameServers []Domain
	// ChooseNodes returns the addresses of each node of an answer, or none if it cannot choose. An empty name stands for any database.
	ChooseNodes func(databaseName string) [][]netip.Addr
	// CountReply takes the response code of each reply.
	CountReply func(code string)
}

// ServeDNS implements dns.Handler.
func (h *Handler) ServeDNS(writer dns.ResponseWriter, request *dns.Msg) {
	reply, sizeLimit := h.makeReply(request), dns.MinMsgSize
	if options := request.IsEdns0(); options != nil {
		reply.SetEdns0(maxPacketSize, false)
		sizeLimit = min(int(options.UDPSize()), maxPacketSize)
	}
	if writer.LocalAddr().Network() == "udp" {
		reply.Truncate(sizeLimit)
	}
	// The client repeats a query whose reply is lost.
	_ = writer.WriteMsg(reply)
	h.CountReply(dns.RcodeToString[reply.Rcode])
}

func (h *Handler) makeReply(request *dns.Msg) *dns.Msg {
	reply, options := new(dns.Msg).SetReply(request), request.IsEdns0()
	switch {
	case len(request.Question) != 1:
		reply.Rcode = dns.RcodeFormatError
	case request.Opcode != dns.OpcodeQuery:
		reply.Rcode = dns.RcodeNotImplemented
	case options != nil && options.Version() != 0:
		reply.Rcode = dns.RcodeBadVers
	default:
		reply.Answer, reply.Rcode = h.answerQuestion(request.Question[0])
		reply.Authoritative = reply.Rcode == dns.RcodeSuccess || reply.Rcode == dns.RcodeNameError
	}
	if reply.Authoritative && len(reply.Answer) == 0 {
		reply.Ns = []dns.RR{h.makeAuthority(string(h.Zone))}
	}
	return reply
}

func (h *Handler) answerQuestion(question dns.Question) (records []dns.RR, code int) {
	name, zone := dns.CanonicalName(question.Name), string(h.Zone)
	label := strings.TrimSuffix(strings.TrimSuffix(name, zone), ".")
	switch {
	case question.Qclass != dns.ClassINET, !dns.IsSubDomain(zone, name), question.Qtype == dns.TypeAXFR, question.Qtype == dns.TypeIXFR:
		return nil, dns.RcodeRefused
	case name != zone && !tenant.IsValidName(label):
		return nil, dns.RcodeNameError
	case question.Qtype == dns.TypeA, question.Qtype == dns.TypeAAAA, question.Qtype == dns.TypeANY:
		return h.answerAddresses(question, label)
	case name == zone && question.Qtype == dns.TypeSOA:
		records = append(records, h.makeAuthority(question.Name))
	case name == zone && question.Qtype == dns.TypeNS:
		for _, server := range h.NameServers {
			records = append(records, &dns.NS{Hdr: makeHeader(question.Name, dns.TypeNS, staticTTL), Ns: string(server)})
		}
	}
	return records, dns.RcodeSuccess
}

func (h *Handler) answerAddresses(question dns.Question, label string) (records []dns.RR, code int) {
	if slices.Contains(neonLabels, label) {
		label = ""
	}
	nodes := h.ChooseNodes(label)
	if len(nodes) == 0 {
		return nil, dns.RcodeServerFailure // The resolver asks another name server.
	}
	for _, address := range slices.Concat(nodes...) {
		if address.Is4() && question.Qtype != dns.TypeAAAA {
			records = append(records, &dns.A{Hdr: makeHeader(question.Name, dns.TypeA, addressTTL), A: address.AsSlice()})
		} else if address.Is6() && question.Qtype != dns.TypeA {
			records = append(records, &dns.AAAA{Hdr: makeHeader(question.Name, dns.TypeAAAA, addressTTL), AAAA: address.AsSlice()})
		}
	}
	return dns.Dedup(records, nil), dns.RcodeSuccess
}

// makeAuthority returns the SOA record. No secondary copies the zone, so its serial number and timers are constant.
func (h *Handler) makeAuthority(name string) dns.RR {
	primary := h.Zone
	if len(h.NameServers) > 0 {
		primary = h.NameServers[0]
	}
	return &dns.SOA{
		Hdr: makeHeader(name, dns.TypeSOA, negativeTTL), Ns: string(primary), Mbox: "hostmaster." + string(h.Zone),
		Serial: 1, Refresh: 3600, Retry: 600, Expire: 1_209_600, Minttl: negativeTTL,
	}
}

func makeHeader(name string, recordType uint16, ttl uint32) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET, Ttl: ttl}
}
