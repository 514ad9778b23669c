"""Turns a CellML file into a plug-in's header, for `adhex models import`."""
