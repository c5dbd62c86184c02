"""Cells that refer to the row above, instead of naming an image or a patient."""

from cutlayer.clinic.scans.column_roles import ColumnRoles
from cutlayer.clinic.scans.label_values import is_ditto_mark
from cutlayer.clinic.scans.table import Table


def resolve_ditto_marks(table: Table, roles: ColumnRoles) -> set[int]:
    """Change `table` in place, and return the numbers of the rows with a ditto mark as image.

    These lose all their ditto marks, and so read as rows with an empty image cell.
    In other rows, a ditto mark in the patient cell becomes the last patient cell above it.
    """
    numbers, patient = set(), ""
    for number, cells in table.rows.items():
        if is_ditto_mark(roles.get_cell(cells, "image")):
            numbers.add(number)
            cells[:] = ["" if is_ditto_mark(cell) else cell for cell in cells]
        elif is_ditto_mark(roles.get_cell(cells, "patient")):
            cells[roles.patient_column or 0] = patient
        patient = roles.get_cell(cells, "patient") or patient
    return numbers
