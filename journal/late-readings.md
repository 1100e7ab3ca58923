# Stored late readings
