# A manual that a newcomer can follow
