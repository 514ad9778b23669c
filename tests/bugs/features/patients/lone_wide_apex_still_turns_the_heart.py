"""A lone left ventricle's stack ends before a wide apex, and its affine is only the voxels' size.

The base must be found at z = 70 mm, or --apex be asked for. In the control the apex is narrow.
"""

from cases.wards import kit

with kit.scratch():
    radii = [12 if kit.CONTROL else 24, 26, 27, 27, 27, 26, 25, 17]
    code, said = kit.command("heart", *kit.save_stack(radii))
    if code:
        assert not kit.CONTROL, said
        kit.verdict(8, "", f"refused: {said}")
    words = f"the sinus sites are at z = {kit.sites_height():.0f} mm; the base is at 70"
    kit.verdict(8, kit.sites_height() < 35 and f"exit 0; {words}", words)
