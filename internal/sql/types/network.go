package types

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// The address families of the binary format.
const (
	wireFamilyIPv4 = 2
	wireFamilyIPv6 = 3
)

// NewNetwork returns an inet or cidr, which is stored as the address followed by the prefix length.
func NewNetwork(prefix netip.Prefix) Datum {
	return NewBytes(append(prefix.Addr().AsSlice(), byte(prefix.Bits())))
}

// Network returns the value passed to NewNetwork. d must not be NULL.
func (d Datum) Network() netip.Prefix {
	data := d.Bytes()
	address, _ := netip.AddrFromSlice(data[:len(data)-1]) // It has 4 or 16 bytes.
	return netip.PrefixFrom(address, int(data[len(data)-1]))
}

func (t *Type) parseNetwork(text string) (Datum, error) {
	addressText, lengthText, hasLength := strings.Cut(text, "/")
	if missingCount := 3 - strings.Count(addressText, "."); hasLength && missingCount > 0 && !strings.Contains(text, ":") {
		addressText += strings.Repeat(".0", missingCount)
	}
	address, err := netip.ParseAddr(addressText)
	length := uint64(address.BitLen())
	if hasLength && err == nil {
		length, err = strconv.ParseUint(lengthText, 10, 8)
	}
	prefix := netip.PrefixFrom(address, int(length))
	switch {
	case err != nil || address.Zone() != "" || !prefix.IsValid():
		return Null, t.newInputError(text)
	case t.Is(CIDR) && prefix != prefix.Masked():
		return Null, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `invalid cidr value: "%s"`, text).
			WithDetail("Value has bits set to right of mask.")
	}
	return NewNetwork(prefix), nil
}

func (t *Type) appendNetwork(output []byte, prefix netip.Prefix) []byte {
	if prefix.IsSingleIP() && t.Is(Inet) {
		return prefix.Addr().AppendTo(output)
	}
	return fmt.Appendf(prefix.Addr().AppendTo(output), "/%d", prefix.Bits())
}

func (t *Type) appendBinaryNetwork(output []byte, prefix netip.Prefix) []byte {
	family, address := byte(wireFamilyIPv6), prefix.Addr().AsSlice()
	if prefix.Addr().Is4() {
		family = wireFamilyIPv4
	}
	return append(append(output, family, byte(prefix.Bits()), byte(NewBool(t.Is(CIDR)).word), byte(len(address))), address...)
}

func (t *Type) parseBinaryNetwork(data []byte) (Datum, error) {
	const headerSize = 4
	if len(data) > headerSize {
		address, _ := netip.AddrFromSlice(data[headerSize:]) // An invalid address makes an invalid prefix.
		if prefix := netip.PrefixFrom(address, int(data[1])); prefix.IsValid() && (t.Is(Inet) || prefix == prefix.Masked()) {
			return NewNetwork(prefix), nil
		}
	}
	return Null, newBinaryFormatError()
}

// appendNetworkKey orders by family, network, prefix length and address.
func appendNetworkKey(key []byte, prefix netip.Prefix) []byte {
	key = append(append(key, byte(prefix.Addr().BitLen())), prefix.Masked().Addr().AsSlice()...)
	return append(append(key, byte(prefix.Bits())), prefix.Addr().AsSlice()...)
}
