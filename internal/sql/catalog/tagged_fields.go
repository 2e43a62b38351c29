package catalog

import "cmp"

// taggedFormatVersion starts a record whose positional fields follow a list of tagged ones, in ascending order of their tags. A
// release keeps the tags that it does not know, so every further field of an object belongs there.
const taggedFormatVersion = 2

const aclsTag = 1

type taggedField struct {
	tag   uint32
	value string
}

func (f *taggedField) code(c *coder) {
	codeInteger(c, &f.tag)
	c.codeString(&f.value)
}

func (h *Header) encodeTaggedFields() (fields []taggedField) {
	if len(h.ACLs) > 0 {
		var encoder coder
		codeSlice(&encoder, &h.ACLs, (*StoredACL).code)
		fields = append(fields, taggedField{aclsTag, string(encoder.output)})
	}
	return append(fields, h.unknownFields...)
}

func (h *Header) decodeTaggedFields(c *coder) {
	var fields []taggedField
	codeSlice(c, &fields, (*taggedField).code)
	for _, field := range fields {
		if field.tag != aclsTag {
			h.unknownFields = append(h.unknownFields, field)
			continue
		}
		decoder := coder{isDecoding: true, input: field.value}
		codeSlice(&decoder, &h.ACLs, (*StoredACL).code)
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
