package pgcatalog

import (
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

var (
	domainColumns    = makeNameColumns("domain")
	attributeColumns = makeNameColumns("attribute_udt")
)

// describeDomain sets the columns of pg_type that a domain has.
func (s *scan) describeDomain(added row, domain *types.Domain) {
	value := &s.Catalog.GetTable(catalog.GetDefiningOID(s.Catalog.GetType(domain.OID))).Columns[0]
	added.set("typtype", 'd', "typbasetype", domain.Base.GetCatalogOID(), "typtypmod", int(domain.Base.GetCatalogTypmod()),
		"typnotnull", value.NotNull, "typndims", choose(domain.Base.Element != nil, 1, 0), "typispreferred", false,
		"typcollation", getCollationOID(domain.Base, value.Collation),
		"typdefaultbin", convertEmptyToNull(domain.Default), "typdefault", s.formatRowExpression(nil, domain.Default))
}

// setTypeFacets assigns the columns by which information_schema describes the type of a column or a domain.
func setTypeFacets(target row, described *types.Type) row {
	facets := getTypeFacets(described)
	if fields, ok := strings.CutPrefix(described.FormatName(), "interval "); ok && described.Element == nil {
		target.set("interval_type", strings.ToUpper(fields))
	}
	return target.set("data_type", getStandardTypeName(described), "character_maximum_length", facets.characterLength,
		"character_octet_length", facets.octetLength, "numeric_precision", facets.precision, "numeric_precision_radix", facets.radix,
		"numeric_scale", facets.scale, "datetime_precision", facets.datetimePrecision)
}

func (s *scan) setTypeName(target row, columns nameColumns, named *types.Type) row {
	schemaName, name := named.GetCatalogName()
	return s.setName(target, columns, schemaName, name)
}

func (s *scan) listStandardDomains() {
	for domain := range s.iterateUserTypes(catalog.KindDomain) {
		value := &domain.Columns[0]
		added := s.add("domain_default", s.formatRowExpression(nil, value.GetDefault()), "dtd_identifier", "1")
		s.setObjectName(s.setTypeName(setTypeFacets(added, value.Type), typeColumns, value.Type), domainColumns, domain)
	}
}

func (s *scan) listDomainConstraints() {
	for domain := range s.iterateUserTypes(catalog.KindDomain) {
		for _, check := range domain.Checks {
			s.setObjectName(s.addConstraintRow(domain, check.Name, "is_deferrable", "NO", "initially_deferred", "NO"), domainColumns, domain)
		}
	}
}

func (s *scan) listStandardAttributes() {
	for composite := range s.iterateUserTypes(catalog.KindCompositeType) {
		for _, column := range composite.Columns {
			added := s.add("attribute_name", column.Name, "ordinal_position", column.ID, "is_nullable", "YES",
				"dtd_identifier", strconv.Itoa(int(column.ID)), "is_derived_reference_attribute", "NO")
			s.setObjectName(s.setTypeName(setTypeFacets(added, column.Type), attributeColumns, column.Type), typeColumns, composite)
		}
	}
}

// getVisibleOID returns the OID by which the system relations know an object, which for a type is that of pg_type.
func getVisibleOID(c *catalog.Catalog, oid catalog.OID) catalog.OID {
	if table := c.GetTable(oid); table != nil && table.IsType() {
		return table.RowType.GetCatalogOID()
	}
	return oid
}
