# Renditions
