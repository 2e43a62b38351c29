package builtins

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func registerNetworks(r *registry) {
	r.add("host(inet) text", adaptPureUnary(func(prefix netip.Prefix) []byte { return types.AppendAddress(nil, prefix.Addr()) }))
	r.add("abbrev(cidr) text", adaptFallibleUnary(abbreviateNetwork))
	r.add("broadcast(inet) inet", adaptPureUnary(func(prefix netip.Prefix) netip.Prefix {
		return netip.PrefixFrom(mapHostBits(prefix, func(address, hostMask byte) byte { return address | hostMask }).Addr(), prefix.Bits())
	}))
	r.add("netmask(inet) inet", adaptPureUnary(func(prefix netip.Prefix) netip.Prefix {
		return mapHostBits(prefix, func(_, hostMask byte) byte { return ^hostMask })
	}))
	r.add("hostmask(inet) inet", adaptPureUnary(func(prefix netip.Prefix) netip.Prefix {
		return mapHostBits(prefix, func(_, hostMask byte) byte { return hostMask })
	}))
	r.add("inet_same_family(inet, inet) bool", adaptPureBinary(func(a, b netip.Prefix) bool { return a.Addr().Is4() == b.Addr().Is4() }))
	r.add("abbrev(inet) text", adaptPureUnary(func(value datum) string { return types.Inet.FormatText(nil, value) }))
	r.add("masklen(inet) int4", adaptPureUnary(netip.Prefix.Bits))
	r.add("network(inet) cidr", adaptPureUnary(netip.Prefix.Masked))
	r.add("family(inet) int4", adaptPureUnary(func(prefix netip.Prefix) int {
		if prefix.Addr().Is4() {
			return 4
		}
		return 6
	}))
	r.add("set_masklen(inet, int4) inet", adaptFallibleBinary(setPrefixLength))
	r.add("set_masklen(cidr, int4) cidr", adaptFallibleBinary(func(prefix netip.Prefix, length int) (netip.Prefix, error) {
		prefix, err := setPrefixLength(prefix, length)
		return prefix.Masked(), err
	}))
	r.add("&&(inet, inet) bool", adaptPureBinary(netip.Prefix.Overlaps))
	for suffix, minDifference := range map[string]int{"=": 0, "": 1} {
		contains := adaptPureBinary(func(outer, inner netip.Prefix) bool {
			return inner.Bits()-outer.Bits() >= minDifference && outer.Contains(inner.Addr())
		})
		r.add(">>"+suffix+"(inet, inet) bool", contains)
		r.add("<<"+suffix+"(inet, inet) bool", swapArguments(contains))
	}
}

// isAddressArithmetic reports whether an operator is one of PostgreSQL's arithmetic and bitwise operators of inet, which are not
// implemented. left is nil for a prefix operator.
func isAddressArithmetic(name string, left, right *sqlType) bool {
	isAddress := func(t *sqlType) bool { return t.Category == types.Inet.Category }
	isInteger := func(t *sqlType) bool { return t.Family == types.FamilyInt }
	switch {
	case left == nil:
		return name == "~" && isAddress(right)
	case !isAddress(left) && !isAddress(right):
		return false
	case name == "+":
		return isInteger(left) || isInteger(right) || isUnknown(left) || isUnknown(right)
	case name == "-" && isInteger(right):
		return true
	}
	return (name == "-" || name == "&" || name == "|") && (isAddress(left) || isUnknown(left)) && (isAddress(right) || isUnknown(right))
}

// mapHostBits returns the single address whose bytes combine those of prefix with the mask of its host part.
func mapHostBits(prefix netip.Prefix, combine func(address, hostMask byte) byte) netip.Prefix {
	data := prefix.Addr().AsSlice()
	for i := range data {
		data[i] = combine(data[i], 0xff>>max(0, prefix.Bits()-8*i))
	}
	address, _ := netip.AddrFromSlice(data) // It has 4 or 16 bytes.
	return netip.PrefixFrom(address, address.BitLen())
}

func abbreviateNetwork(prefix netip.Prefix) (string, error) {
	if !prefix.Addr().Is4() {
		return "", sqlstate.Unsupportedf("abbrev of an IPv6 cidr")
	}
	octets := strings.Split(prefix.Addr().String(), ".")[:max(1, (prefix.Bits()+7)/8)]
	return fmt.Sprintf("%s/%d", strings.Join(octets, "."), prefix.Bits()), nil
}

func setPrefixLength(prefix netip.Prefix, length int) (netip.Prefix, error) {
	if length == -1 {
		length = prefix.Addr().BitLen()
	}
	if updated := netip.PrefixFrom(prefix.Addr(), length); updated.IsValid() {
		return updated, nil
	}
	return prefix, sqlstate.Errorf(sqlstate.InvalidParameterValue, "invalid mask length: %d", length)
}
