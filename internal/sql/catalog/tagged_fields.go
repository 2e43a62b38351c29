package catalog

import (
	"cmp"
	"slices"
)

// taggedFormatVersion starts a record whose positional fields follow a list of tagged ones, in ascending order of their tags. A
// release keeps the tags that it does not know, so every further field of an object belongs there.
const taggedFormatVersion = 2

// entryListFormatVersion is taggedFormatVersion with entryListsTag. Release 063643c6 would keep that tag without maintaining the lists,
// and its `backup restore` can import such a record, so it must fail to decode it.
const entryListFormatVersion = 3

// keyOrderFormatVersion is taggedFormatVersion with keyOrdersTag, without which release 83917fea would write other keys.
const keyOrderFormatVersion = 4

const (
	aclsTag = iota + 1
	ownerTag
	rowSecurityTag
	recordsRevocationsTag
	entryListsTag
	keyOrdersTag
	lastKnownTag = keyOrdersTag
)

type taggedField struct {
	tag   uint32
	value string
}

func (f *taggedField) code(c *coder) {
	codeInteger(c, &f.tag)
	c.codeString(&f.value)
}

func selectFormatVersion(fields []taggedField) byte {
	if slices.ContainsFunc(fields, func(field taggedField) bool { return field.tag == keyOrdersTag }) {
		return keyOrderFormatVersion
	}
	if slices.ContainsFunc(fields, func(field taggedField) bool { return field.tag == entryListsTag }) {
		return entryListFormatVersion
	}
	return taggedFormatVersion
}

// findFieldCoder returns the function that codes one tagged field of object, or nil for an unknown tag. isSet is false if the
// field has the value that its absence stands for.
func findFieldCoder(object Object, tag uint32) (code func(*coder), isSet bool) {
	header := object.GetHeader()
	switch table, isTable := object.(*Table); {
	case tag == aclsTag:
		return func(c *coder) { codeSlice(c, &header.ACLs, (*StoredACL).code) }, len(header.ACLs) > 0
	case tag == ownerTag:
		return func(c *coder) { c.codeOID(&header.ownerOID) }, header.ownerOID != 0
	case tag == rowSecurityTag && isTable:
		return table.codeRowSecurity, table.ForcesRowSecurity ||
			slices.ContainsFunc(table.Policies, func(policy *Policy) bool { return len(policy.RoleOIDs) > 0 && !policy.isOwnerOnly() })
	case tag == recordsRevocationsTag:
		return func(c *coder) { c.codeFlags(&header.recordsRevocations) }, header.recordsRevocations
	case tag == entryListsTag && isTable:
		return table.codeEntryListIDs, slices.ContainsFunc(table.Indexes, func(index *Index) bool { return index.EntryListID != 0 })
	case tag == keyOrdersTag && isTable:
		return table.codeKeyOrders, table.hasCollatedKeys()
	}
	return nil, false
}

func (t *Table) codeEntryListIDs(c *coder) {
	for _, index := range t.Indexes {
		codeInteger(c, &index.EntryListID)
	}
}

func (t *Table) codeRowSecurity(c *coder) {
	c.codeFlags(&t.ForcesRowSecurity)
	for _, policy := range t.Policies {
		codeSlice(c, &policy.RoleOIDs, func(oid *OID, c *coder) { c.codeOID(oid) })
	}
}

func (p *Policy) isOwnerOnly() bool { return slices.Equal(p.RoleOIDs, []OID{UserRoleOID}) }

func encodeTaggedFields(object Object) (fields []taggedField) {
	for tag := uint32(aclsTag); tag <= lastKnownTag; tag++ {
		if code, isSet := findFieldCoder(object, tag); isSet {
			var encoder coder
			code(&encoder)
			fields = append(fields, taggedField{tag, string(encoder.output)})
		}
	}
	return append(fields, object.GetHeader().unknownFields...)
}

// decodeTaggedFields follows the decoding of the positional fields of object.
func (c *coder) decodeTaggedFields(object Object, fields []taggedField) {
	for _, field := range fields {
		code, _ := findFieldCoder(object, field.tag)
		if code == nil {
			object.GetHeader().unknownFields = append(object.GetHeader().unknownFields, field)
			continue
		}
		decoder := coder{isDecoding: true, input: field.value}
		code(&decoder)
		c.decodedSize, c.err = c.decodedSize+decoder.decodedSize, cmp.Or(c.err, decoder.err)
	}
}

func (a *StoredACL) code(c *coder) {
	codeInteger(c, &a.Kind)
	codeInteger(c, &a.ColumnID)
	c.codeOID(&a.CreatorOID)
	codeSlice(c, (*[]ACLItem)(&a.Items), func(item *ACLItem, c *coder) {
		c.codeOID(&item.Grantee, &item.Grantor)
		codeInteger(c, &item.Privileges, &item.GrantOptions)
	})
}
