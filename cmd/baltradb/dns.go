package main

import (
	"fmt"
	"net/netip"

	"github.com/baltra/baltradb/internal/nameserver"
)

type dnsFlags struct {
	DNSListen      string              `group:"DNS" name:"dns-listen" and:"dns" placeholder:"ADDR" help:"UDP and TCP address at which this node answers NAME.ZONE with the query nodes for that database's new connections. Default: none."`
	DNSZone        nameserver.Domain   `group:"DNS" name:"dns-zone" and:"dns" placeholder:"ZONE" help:"The zone of --dns-listen, such as db.example.com."`
	DNSNameServers []nameserver.Domain `group:"DNS" name:"dns-name-servers" placeholder:"HOST" help:"The zone's NS records, as in its delegation."`
	PublicIP       []netip.Addr        `group:"DNS" name:"public-ip" placeholder:"IP" help:"This node's addresses in DNS answers. Default: those of the host of --advertise."`
}

func (f dnsFlags) checkDNSFlags() error {
	if len(f.DNSNameServers) > 0 && f.DNSListen == "" {
		return fmt.Errorf("--dns-name-servers is %v, which needs --dns-listen", f.DNSNameServers)
	}
	for _, address := range f.PublicIP {
		if address.Is4In6() || !address.IsGlobalUnicast() && !address.IsLoopback() {
			return fmt.Errorf("--public-ip is %v, expected an address that clients can connect to", address)
		}
	}
	return nil
}
