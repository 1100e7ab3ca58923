package catalog

// SeenColumnsOption is the namespace of the options with which CREATE VIEW gives View.Uses, as in
// WITH (seen_columns.equipment = 6).
const SeenColumnsOption = "seen_columns"
