"""A ventricle is closed at z = 0 and open at z = 70 mm, and --apex names a place near the opening.

That contradicts the file, and must be refused. In the control --apex names the closed end.
"""

from cases.wards import kit

with kit.scratch():
    stack = kit.save_stack([0, 12, 19, 23, 25, 26, 27, 27])
    code, said = kit.command("heart", *stack, "--apex", 45, 45, 0 if kit.CONTROL else 60)
    if code:
        assert not kit.CONTROL, said
        kit.verdict(9, "", f"refused: {said}")
    words = f"the sinus sites are at z = {kit.sites_height():.0f} mm; the base is at 70"
    kit.verdict(9, kit.sites_height() < 35 and f"exit 0; {words}", words)
