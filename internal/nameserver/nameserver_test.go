package nameserver

import (
	"context"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

func makeHandler() *Handler {
	parse := netip.MustParseAddr
	answers := map[string][][]netip.Addr{
		"":      {{parse("192.0.2.9")}},
		"shop":  {{parse("192.0.2.2"), parse("2001:db8::2")}, {parse("192.0.2.1")}},
		"a_b-1": {{parse("192.0.2.3")}, {parse("192.0.2.3")}},
	}
	for index := range 100 {
		answers["large"] = append(answers["large"], []netip.Addr{netip.AddrFrom4([4]byte{192, 0, 2, byte(index)})})
	}
	return &Handler{
		Zone: "db.test.", NameServers: []Domain{"ns1.test.", "ns2.test."},
		ChooseNodes: func(name string) [][]netip.Addr { return answers[name] }, CountReply: func(string) {},
	}
}

func TestQuestions(t *testing.T) {
	for _, test := range []struct {
		name       string
		recordType uint16
		code       int
		expected   []string
	}{
		{"shop.db.test.", dns.TypeA, dns.RcodeSuccess, []string{"0 IN A 192.0.2.2", "0 IN A 192.0.2.1"}},
		{"sHoP.Db.teST.", dns.TypeAAAA, dns.RcodeSuccess, []string{"0 IN AAAA 2001:db8::2"}},
		{"a_b-1.db.test.", dns.TypeANY, dns.RcodeSuccess, []string{"0 IN A 192.0.2.3"}},
		{"a_b-1.db.test.", dns.TypeAAAA, dns.RcodeSuccess, nil},
		{"shop.db.test.", dns.TypeHTTPS, dns.RcodeSuccess, nil},
		{"shop.db.test.", dns.TypeNS, dns.RcodeSuccess, nil},
		{"api.db.test.", dns.TypeA, dns.RcodeSuccess, []string{"0 IN A 192.0.2.9"}},
		{"db.test.", dns.TypeA, dns.RcodeSuccess, []string{"0 IN A 192.0.2.9"}},
		{"db.test.", dns.TypeNS, dns.RcodeSuccess, []string{"300 IN NS ns1.test.", "300 IN NS ns2.test."}},
		{"db.test.", dns.TypeSOA, dns.RcodeSuccess, []string{"60 IN SOA ns1.test. hostmaster.db.test. 1 3600 600 1209600 60"}},
		{"without-view.db.test.", dns.TypeA, dns.RcodeServerFailure, nil},
		{"-shop.db.test.", dns.TypeA, dns.RcodeNameError, nil},
		{"www.shop.db.test.", dns.TypeA, dns.RcodeNameError, nil},
		{`shop\..db.test.`, dns.TypeA, dns.RcodeNameError, nil},
		{"shopdb.test.", dns.TypeA, dns.RcodeRefused, nil},
		{`shop\.db.test.`, dns.TypeA, dns.RcodeRefused, nil},
		{".", dns.TypeNS, dns.RcodeRefused, nil},
		{"db.test.", dns.TypeAXFR, dns.RcodeRefused, nil},
	} {
		t.Run(test.name+dns.TypeToString[test.recordType], func(t *testing.T) {
			reply := makeHandler().makeReply(new(dns.Msg).SetQuestion(test.name, test.recordType))
			var records []string
			for _, record := range reply.Answer {
				require.Equal(t, test.name, record.Header().Name)
				records = append(records, strings.Join(strings.Fields(record.String())[1:], " "))
			}
			require.Equal(t, test.code, reply.Rcode)
			require.Equal(t, test.expected, records)
			isAuthoritative := test.code == dns.RcodeSuccess || test.code == dns.RcodeNameError
			require.Equal(t, isAuthoritative, reply.Authoritative)
			require.Equal(t, isAuthoritative && records == nil, len(reply.Ns) == 1)
			require.False(t, reply.RecursionAvailable)
		})
	}
}

func TestSocketsAndShutdown(t *testing.T) {
	server, err := Listen("127.0.0.1:0", makeHandler())
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- server.Serve(ctx) }()
	addresses := map[string]string{"udp": server.udp.PacketConn.LocalAddr().String(), "tcp": server.tcp.Listener.Addr().String()}
	exchange := func(protocol string, request *dns.Msg) *dns.Msg {
		reply, _, err := (&dns.Client{Net: protocol, Timeout: time.Minute}).Exchange(request, addresses[protocol])
		require.NoError(t, err)
		return reply
	}
	request := new(dns.Msg).SetQuestion("large.db.test.", dns.TypeA)
	require.True(t, exchange("udp", request).Truncated)
	require.Len(t, exchange("tcp", request).Answer, 100)
	request.SetEdns0(4096, true)
	require.EqualValues(t, maxPacketSize, exchange("udp", request).IsEdns0().UDPSize())
	request.IsEdns0().SetVersion(1)
	require.Equal(t, dns.RcodeBadVers, exchange("udp", request).Rcode)
	require.Equal(t, dns.RcodeNotImplemented, exchange("udp", new(dns.Msg).SetNotify("db.test.")).Rcode)
	stop()
	require.NoError(t, <-served)
}

func FuzzRequest(f *testing.F) {
	packet, err := new(dns.Msg).SetQuestion("shop.db.test.", dns.TypeA).Pack()
	require.NoError(f, err)
	f.Add(packet)
	f.Add(packet[:12])
	handler := makeHandler()
	f.Fuzz(func(t *testing.T, packet []byte) {
		if request := new(dns.Msg); request.Unpack(packet) == nil && request.IsEdns0() == nil {
			_, err := handler.makeReply(request).Pack()
			require.NoError(t, err)
		}
	})
}
